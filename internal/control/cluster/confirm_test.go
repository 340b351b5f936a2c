package cluster

import (
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestARelayConfirmsOnlyWhatIsInForceThere(t *testing.T) {
	keys, err := pki.Generate(filepath.Join(t.TempDir(), "keys"))
	if err != nil {
		t.Fatal(err)
	}
	start := func(name string) *Cluster {
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		c := New(Config{Self: store.Relay{Name: name}, Keys: keys, Heartbeats: socket, Store: &store.Store{}})
		go c.receiveHeartbeats(t.Context())
		return c
	}
	asker, owner := start("asker"), start("owner")
	asker.addrs["owner"] = owner.config.Heartbeats.LocalAddr().(*net.UDPAddr).AddrPort()
	owner.mu.Lock()
	owner.planner.Put(0, room.Room{ID: "held", Owner: "owner", Revision: 5})
	owner.mu.Unlock()

	for _, revision := range []int64{4, 5} {
		for began := time.Now(); !asker.hasApplied(t.Context(), "owner", room.Room{ID: "held", Revision: revision}); {
			if time.Since(began) > time.Minute {
				t.Fatalf("revision %d is never confirmed", revision)
			}
		}
	}
	for _, r := range []room.Room{{ID: "held", Revision: 6}, {ID: "other", Revision: 1}} {
		if asker.hasApplied(t.Context(), "owner", r) {
			t.Errorf("%s is confirmed at revision %d", r.ID, r.Revision)
		}
	}
}

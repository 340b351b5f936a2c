package cluster

import (
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/signal"
	"github.com/brightbay/brightrelay/internal/dataplane/shard"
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

func TestAnOwnerThatWasAskedEarlyAnswersOnceItHasTheRecord(t *testing.T) {
	engine, err := shard.Start(shard.Config{Shards: 1, Listen: netip.MustParseAddrPort("127.0.0.1:0"), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	keys := nodeBeside(t).config.Keys
	start := func(name string) *Cluster {
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = socket.Close() })
		return New(Config{Self: store.Relay{Name: name}, Keys: keys, Heartbeats: socket, Store: &store.Store{}, Hub: signal.NewHub(signal.Config{Relay: name, Engine: engine})})
	}
	next := func(c *Cluster) (heartbeat, netip.AddrPort) {
		packet := make([]byte, 2000)
		_ = c.config.Heartbeats.SetReadDeadline(time.Now().Add(time.Minute))
		n, from, err := c.config.Heartbeats.ReadFromUDPAddrPort(packet)
		if err != nil {
			t.Fatal(err)
		}
		h, _ := c.sealer.open(packet[:n])
		return h, from
	}
	asker, relay := start("asker"), start("relay")
	asker.addrs["relay"] = relay.config.Heartbeats.LocalAddr().(*net.UDPAddr).AddrPort()
	asker.ExpectChange(room.Room{ID: "maths", Owner: "relay", Clients: []string{"ana/1"}, Revision: 5})
	question, from := next(relay)
	began := time.Now()
	relay.onAsk(question, from)
	for _, revision := range []int64{5, 9} {
		relay.apply(room.Room{ID: "maths", Owner: "other", Standby: "relay", Epoch: 1, Revision: revision})
	}
	if time.Since(began) > store.CallTimeout {
		t.Skip("the machine stood still for longer than a question is kept")
	}
	if h, _ := next(asker); h.Applied == nil || *h.Applied != (version{"maths", 9}) || h.Run != asker.origin.UnixNano() {
		t.Errorf("its first answer is %+v", h)
	}
}

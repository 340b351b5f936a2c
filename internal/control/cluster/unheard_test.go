package cluster

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestWordOfUnheardClientsGoesWithTheHeartbeatsAsFarAsItFits(t *testing.T) {
	keys, err := pki.Generate(filepath.Join(t.TempDir(), "keys"))
	if err != nil {
		t.Fatal(err)
	}
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	longest := func(i int) string { return fmt.Sprintf("%0*d", room.MaxIDLength, i) }
	owner, standby := New(Config{Self: store.Relay{Name: longest(1)}, Keys: keys, Heartbeats: socket, Store: &store.Store{}}), longest(2)
	owner.addrs[standby] = socket.LocalAddr().(*net.UDPAddr).AddrPort()
	owner.lastPings.Store(standby, stamp{time.Now().UnixNano(), time.Hour})
	share := map[string][]string{}
	for i := range 10 {
		share[longest(i)] = strings.Fields(strings.Repeat(longest(i)+" ", room.MaxMembers))
	}
	owner.sendUnheard(standby, share)

	packet := make([]byte, 64<<10)
	_ = socket.SetReadDeadline(time.Now().Add(time.Minute))
	var n int
	for copies := range 3 {
		if n, err = socket.Read(packet); err != nil {
			t.Fatalf("after %d copies: %v", copies, err)
		}
	}
	word, ok := owner.sealer.open(packet[:n])
	if !ok || n > 1232 || len(word.Unheard) == 0 || len(word.Unheard)+len(share) != 10 {
		t.Errorf("%d bytes hold %d rooms, and %d are left for a call", n, len(word.Unheard), len(share))
	}
	if owner.onUnheard(word); owner.Counters()["heartbeats_stale"] != 1 {
		t.Error("a word that answers no ping of this process is believed")
	}
}

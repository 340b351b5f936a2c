package witness

import (
	"errors"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/pion/stun/v4"
)

func TestPacketsInTURNAreTimedWhenTheyAreWrittenThoughNobodyReads(t *testing.T) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	log, err := WatchTURN(t.Context(), "lo", []uint16{1, listener.Addr().(*net.TCPAddr).AddrPort().Port()})
	if errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	inChannel := func(n byte) []byte { return slices.Concat([]byte{0x40, 0, 0, 62}, packet(n), []byte{0, 0}) }
	indication := stun.MustBuild(stun.NewType(stun.MethodSend, stun.ClassIndication), stun.RawAttribute{Type: stun.AttrData, Value: packet(1)})
	for _, write := range []struct{ bytes, completes []byte }{
		{slices.Concat(indication.Raw, inChannel(2), inChannel(3)[:30]), []byte{1, 2}},
		{inChannel(3)[30:], []byte{3}},
	} {
		time.Sleep(50 * time.Millisecond)
		before := timeOfDay()
		if _, err := conn.Write(write.bytes); err != nil {
			t.Fatal(err)
		}
		after := timeOfDay()
		for _, n := range write.completes {
			testimony, err := log.Testify(t.Context(), []Mark{MarkOf(packet(n))})
			if seen := testimony.Seen[MarkOf(packet(n))]; err != nil || seen.First < before || seen.Last > after {
				t.Errorf("packet %d was written from %d to %d, and seen at %d: %v", n, before, after, seen, err)
			}
		}
	}
}

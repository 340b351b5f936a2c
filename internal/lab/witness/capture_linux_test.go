package witness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"net/http/httptest"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

func listen(t *testing.T) *udp.Conn {
	t.Helper()
	conn, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"), 1<<16)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func packet(n byte) []byte { return append([]byte{0x80, 96}, bytes.Repeat([]byte{n}, 60)...) }

// send puts packets of one size in one run, if the kernel can.
func send(from, to *udp.Conn, packets ...byte) {
	outbox := udp.NewOutbox()
	for _, n := range packets {
		outbox.Add(append(outbox.Buffer(), packet(n)...), to.Addr(), 0)
	}
	from.Send(outbox)
}

func TestEveryCopyOfEveryPacketOnTheWatchedPortIsTimed(t *testing.T) {
	relay, person, stranger := listen(t), listen(t), listen(t)
	log, err := Watch(t.Context(), "lo", relay.Addr().Port(), relay.Addr().Port())
	if errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(log.Handler())
	defer server.Close()

	const pause = 50 * time.Millisecond
	send(stranger, person, 5)
	send(person, relay, 1, 2, 3)
	time.Sleep(pause)
	send(relay, person, 2, 4)
	marks := []Mark{MarkOf(packet(1)), MarkOf(packet(2)), MarkOf(packet(3)), MarkOf(packet(4)), MarkOf(packet(5))}
	testimony, err := Ask(t.Context(), server.Listener.Addr().String(), marks)
	if err != nil {
		t.Fatal(err)
	}
	seen := testimony.Seen
	if _, strangers := seen[marks[4]]; len(seen) != 4 || strangers {
		t.Errorf("saw %v, want all but the last of %v", seen, marks)
	}
	if repeated := seen[marks[1]]; repeated.Last-repeated.First < pause {
		t.Errorf("the repeat was seen %v after the first copy", repeated.Last-repeated.First)
	}
}

func TestAStreamsStartIsKeptForEachAddress(t *testing.T) {
	log := &Log{through: math.MaxInt64}
	var marks []Mark
	pass := func(port, seq uint16, ssrc uint32) {
		ip := make([]byte, 28)
		ip[0] = 0x45
		binary.BigEndian.PutUint16(ip[22:], port)
		marks = append(marks, Mark(len(marks)))
		datagram := wire.AppendRTPHeader(nil, wire.RTP{PayloadType: 96, Seq: seq, SSRC: ssrc})
		log.addPacket(binary.BigEndian.AppendUint64(append(ip, datagram...), uint64(len(marks)-1)), 0, 0)
	}
	pass(1, 0, 7)
	pass(1, 65535, 7)
	pass(2, 3, 7)
	pass(1, 9, 8)
	for seq := range uint16(40_000) {
		pass(1, 1+seq, 7)
	}
	testimony, err := log.Testify(t.Context(), marks[:4])
	for i, want := range []uint16{65535, 65535, 3, 9} {
		if got := testimony.Seen[marks[i]].Lowest; err != nil || got != want {
			t.Errorf("packet %d: its stream began at %d, want %d: %v", i, got, want, err)
		}
	}
}

func TestAWitnessThatMissedAPacketSaysNothing(t *testing.T) {
	server := httptest.NewServer((&Log{blind: errFull}).Handler())
	defer server.Close()
	if testimony, err := Ask(t.Context(), server.Listener.Addr().String(), nil); err == nil {
		t.Errorf("it said %+v", testimony)
	}
}

func FuzzAddPacket(f *testing.F) {
	f.Add(append(append([]byte{0x45}, make([]byte, 27)...), packet(1)...), uint16(31))
	f.Fuzz(func(_ *testing.T, packet []byte, segment uint16) {
		if len(packet) > 0 { // the filter has read its header
			new(Log).addPacket(packet, int(segment), 0)
		}
	})
}

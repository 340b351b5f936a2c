package tunnel

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"

	"github.com/brightbay/brightrelay/internal/media"
)

func TestOnlyTheNodesOwnStampIsRead(t *testing.T) {
	hub, arrival := NewHub(), Arrival{At: time.Hour, Held: media.Held{Itself: time.Second, Others: time.Minute}}
	if packet, at, ok := hub.Arrival(hub.StampArrival([]byte("media"), arrival)); string(packet) != "media" || at != arrival || !ok {
		t.Errorf("got %q at %v", packet, at)
	}
	for _, other := range [][]byte{nil, []byte("short"), NewHub().StampArrival([]byte("media"), arrival)} {
		if packet, _, ok := hub.Arrival(other); ok || len(packet) != len(other) {
			t.Errorf("%q was taken for stamped", other)
		}
	}
}

func TestAFirstSendThatNeverLeavesPaysForNoResend(t *testing.T) {
	leg := NewHub().Open(netip.AddrPort{}, netip.AddrPort{}, nil)
	var unsent int
	stamp := func(size int, resend bool) []byte {
		stamped, lost := leg.Stamp(make([]byte, size), Limits{SendBy: 1, Resend: resend})
		unsent += lost
		return stamped
	}
	sent, covered, late, _, uncovered := stamp(100, false), stamp(50, true), stamp(200, false), stamp(400, false), stamp(50, true)
	leg.Release(leg.Unpack(sent))
	if !leg.Release(leg.Unpack(covered)) {
		t.Error("a resend is void though all before it has left")
	}
	leg.Unpack(late)
	if leg.Release(leg.Unpack(uncovered)) {
		t.Error("a resend may leave on the tokens of packets that did not")
	}
	if stamp(10, false); unsent != 600 {
		t.Errorf("the shard takes back the tokens of %d bytes, want 600", unsent)
	}
	if leg.Release(leg.Unpack(stamp(50, true))) {
		t.Error("the last first send was never seen, and a resend after it may leave")
	}
}

func TestALegTakesNothingThatWasMeantForTheLastAtItsAddress(t *testing.T) {
	hub, rtp := NewHub(), append([]byte{0x80, 96}, make([]byte, 100)...)
	earlier := hub.Open(netip.AddrPort{}, netip.AddrPort{}, nil)
	earlier.Stamp(rtp, Limits{SendBy: 1})
	media, _ := earlier.Stamp(slices.Clone(rtp), Limits{SendBy: 1})
	earlier.Close()
	later := hub.Open(netip.AddrPort{}, netip.AddrPort{}, nil)
	for _, foreign := range [][]byte{media, earlier.Address([]byte("a report")), rtp} {
		if !later.Unpack(foreign).Stray {
			t.Errorf("%x may leave", foreign)
		}
	}
	own := later.Unpack(later.Address([]byte("a report")))
	if _, unsent := later.Stamp(rtp, Limits{SendBy: 1}); own.Stray || string(own.Packet) != "a report" || unsent != 0 {
		t.Errorf("its own packet is %+v, and it owes for %d bytes", own, unsent)
	}
}

func TestASessionThatLeavesKeepsNoTokensOfWhatWaits(t *testing.T) {
	leg := NewHub().Open(netip.AddrPort{}, netip.AddrPort{}, nil)
	sent, _ := leg.Stamp(make([]byte, 100), Limits{SendBy: 1})
	waiting, _ := leg.Stamp(make([]byte, 200), Limits{SendBy: 1})
	resend, _ := leg.Stamp(make([]byte, 50), Limits{SendBy: 1, Resend: true})
	leg.Release(leg.Unpack(sent))
	if unsent := leg.Settle(); unsent != 200 {
		t.Errorf("the tokens of %d bytes are taken back, want 200", unsent)
	}
	if leg.Release(leg.Unpack(waiting)); leg.Release(leg.Unpack(resend)) {
		t.Error("a resend leaves on tokens that were taken back")
	}
	if unsent := leg.Settle(); unsent != 0 {
		t.Errorf("%d bytes are taken back twice", unsent)
	}
}

func TestVoidingAStreamStopsOnlyWhatWaitsOfIt(t *testing.T) {
	leg := NewHub().Open(netip.AddrPort{}, netip.AddrPort{}, nil)
	stamp := func(ssrc uint32) []byte {
		stamped, _ := leg.Stamp(wire.AppendRTPHeader(nil, wire.RTP{SSRC: ssrc}), Limits{SendBy: 1})
		return stamped
	}
	waiting := [][]byte{stamp(1), stamp(2), stamp(1)}
	leg.Void(1)
	var left []bool
	for _, stamped := range append(waiting, stamp(1)) {
		left = append(left, leg.Release(leg.Unpack(stamped)))
	}
	if want := []bool{false, true, false, true}; !slices.Equal(left, want) {
		t.Errorf("these left: %v, want %v", left, want)
	}
}

package tunnel

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

func TestOnlyTheNodesOwnStampIsRead(t *testing.T) {
	hub, arrival := NewHub(), Arrival{At: time.Hour, Held: time.Second}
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
	leg.Sent(leg.Unpack(sent))
	if leg.Void(leg.Unpack(covered)) {
		t.Error("a resend is void though all before it has left")
	}
	leg.Unpack(late)
	if !leg.Void(leg.Unpack(uncovered)) {
		t.Error("a resend may leave on the tokens of packets that did not")
	}
	if stamp(10, false); unsent != 600 {
		t.Errorf("the shard takes back the tokens of %d bytes, want 600", unsent)
	}
	if !leg.Void(leg.Unpack(stamp(50, true))) {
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

package bench

import (
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/check"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/witness"
)

type seen = map[witness.Mark]witness.Sighting

func once(at time.Duration) witness.Sighting { return witness.Sighting{First: at, Last: at} }

func datagram(mark uint64) []byte { return binary.BigEndian.AppendUint64(nil, mark) }

func TestOnlyAWitnessWhoSawItLeaveInTimeClearsALateResend(t *testing.T) {
	const ms = time.Millisecond
	// The marks of the packets before, at and after the resent number, of another stream's, and of the resend.
	const before, same, after, other, resend = 1, 2, 3, 4, 5
	for name, c := range map[string]struct {
		seen       seen
		violations uint64
	}{
		"held up by the network":         {seen{before: once(0), other: once(0), same: once(100 * ms), resend: once(500 * ms)}, 0},
		"too old at the relay":           {seen{same: once(100 * ms), after: once(200 * ms), resend: once(501 * ms)}, 1},
		"overtaken by a later packet":    {seen{same: once(200 * ms), after: once(100 * ms), resend: once(501 * ms)}, 1},
		"repeated by its publisher":      {seen{same: {First: 100 * ms, Last: 300 * ms}, resend: once(501 * ms)}, 1},
		"one copy in time, and one late": {seen{same: once(100 * ms), resend: {First: 110 * ms, Last: 501 * ms}}, 1},
		"not seen to leave":              {seen{same: once(100 * ms)}, 1},
		"not seen to arrive":             {seen{before: once(100 * ms), resend: once(200 * ms)}, 1},
	} {
		var a appeals
		a.arrived(0, check.Number{SSRC: 7, Seq: 65534}, datagram(before), false)
		a.arrived(0, check.Number{SSRC: 7, Seq: 65535}, datagram(same), false)
		a.arrived(0, check.Number{SSRC: 7, Seq: 0}, datagram(after), false)
		a.arrived(0, check.Number{SSRC: 8, Seq: 65535}, datagram(other), false)
		a.inspecting.datagram = datagram(resend)
		a.lodge(check.LateResend{Number: check.Number{SSRC: 7, Seq: 65535}, Origin: 0, Limit: 400 * ms})
		a.open[0].hear(c.seen)
		var age report.Promise
		if a.judge(&age); age.Violations != c.violations {
			t.Errorf("%s: %d violations, want %d", name, age.Violations, c.violations)
		}
	}
}

func TestAResendThatTheNetworkHeldForLongIsClearedOnlyIfItsOriginsAreRemembered(t *testing.T) {
	const every, resend = 200 * time.Millisecond, 1 << 40
	for packets, unjudged := range map[int]uint64{300: 0, leastUplinked + 300: 1} {
		var a appeals
		testimony := seen{resend: once(every)}
		for i := range packets {
			a.arrived(time.Duration(i)*every, check.Number{SSRC: 7, Seq: uint16(i)}, datagram(uint64(i)), false)
			testimony[witness.Mark(i)] = once(0)
		}
		a.inspecting.datagram = datagram(resend)
		a.lodge(check.LateResend{Number: check.Number{SSRC: 7}, Origin: 0, Limit: 2 * every})
		a.open[0].hear(testimony)
		var age report.Promise
		if a.judge(&age); age.Violations != 0 || age.Unjudged != unjudged {
			t.Errorf("after %d packets: %+v, want %d unjudged", packets, age, unjudged)
		}
	}
}

func TestOnlyAWitnessWhoSawAKeyframeLeaveFirstClearsAStreamsStart(t *testing.T) {
	const tapped = 1
	for name, c := range map[string]struct {
		seen   seen
		upheld bool
	}{
		"the network lost the keyframe's start": {seen{tapped: {Lowest: 65535}}, true},
		"the relay began where the tap did":     {seen{tapped: {Lowest: 1}}, false},
		"it began inside the keyframe":          {seen{tapped: {Lowest: 0}}, false},
		"it began before the keyframe":          {seen{tapped: {Lowest: 65534}}, false},
		"it was not seen":                       {seen{}, false},
	} {
		var a appeals
		for _, seq := range []uint16{65534, 65535, 0, 1} {
			a.arrived(0, check.Number{SSRC: 7, Seq: seq}, datagram(9), seq == 65535)
			a.arrived(0, check.Number{SSRC: 8, Seq: seq}, datagram(9), true)
		}
		a.inspecting.datagram = datagram(tapped)
		start := a.lodgeStart(check.Number{SSRC: 7, Seq: 1})
		if start.hear(c.seen); start.upheld() != c.upheld {
			t.Errorf("%s: upheld is %t", name, start.upheld())
		}
	}
}

func TestOnlyAWitnessWhoSawItLeaveBeforeClearsMediaAfterARemoval(t *testing.T) {
	const ms, hour = time.Millisecond, time.Hour // between the clocks
	const early, late = 1, 2
	for name, c := range map[string]struct {
		seen    seen
		cleared bool
	}{
		"held up by the network":            {seen{early: once(hour), late: once(hour + 99*ms)}, true},
		"sent too late":                     {seen{early: once(hour), late: once(hour + 101*ms)}, false},
		"one copy in time, and one late":    {seen{early: once(hour), late: {First: hour + 90*ms, Last: hour + 101*ms}}, false},
		"the clocks' packet was sent twice": {seen{early: {First: hour, Last: hour + 20*ms}, late: once(hour + 101*ms)}, false},
		"nothing relates the clocks":        {seen{late: once(hour)}, false},
		"not seen to leave":                 {seen{early: once(hour)}, false},
	} {
		var r removal
		r.sent(netip.Addr{}, 100*ms, datagram(early))
		r.asked, r.acknowledged = true, 200*ms
		r.sent(netip.Addr{}, 250*ms, datagram(late))
		for _, p := range r.pleas() {
			p.hear(c.seen)
		}
		if left := r.lastLeft(); left <= r.acknowledged != c.cleared {
			t.Errorf("%s: it left by %v, and the removal was acknowledged at %v", name, left, r.acknowledged)
		}
	}
}

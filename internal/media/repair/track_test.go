package repair

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/budget"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/feedback"
	"github.com/brightbay/brightrelay/internal/media/history"
	"github.com/brightbay/brightrelay/internal/media/keyframe"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// rig is a newcomer's video track, on which a keyframe and one more frame have been sent, a packet each.
type rig struct {
	Track
	now            time.Duration
	keyframe, next int64
	doubt          float64 // the last
	patient        bool
}

func (*rig) Break(time.Duration, int64)                    {}
func (r *rig) Patient() bool                               { return r.patient }
func (r *rig) Doubt(_ time.Duration, risk float64)         { r.doubt = risk }
func (*rig) OnReported(*feedback.Send, wire.Arrival, bool) {}

func newRig() *rig {
	r := &rig{now: time.Minute}
	path, rooms := feedback.NewPath(), new(history.Pool).NewHistory()
	path.Enter(feedback.Send{At: r.now - 50*ms})
	report, _ := wire.AppendArrivalReport(nil, wire.ArrivalReport{Arrivals: []time.Duration{r.now}})
	packet, _, _ := wire.NextRTCP(report)
	path.Read(r.now, packet, make([]wire.Arrival, 1), r)

	bucket := &budget.Bucket{}
	bucket.Configure(budget.Default)
	link := NewLink(new(budget.Default), bucket, &path, &counter.Set{})
	packets, keyframes := rooms.NewLog(), &keyframe.Recent{}
	r.Track = link.NewTrack(Stream{Packets: &packets, Keyframes: keyframes, Video: true, Numbered: true}, r)
	r.keyframe = packets.Place(0)
	r.next = r.keyframe + 1
	r.SkipTo(r.keyframe)
	keyframes.Begin(r.now, r.keyframe, 0)
	for seq := r.keyframe; seq <= r.next; seq++ {
		packets.Advance(r.now, seq, history.Missing, 0, false)
		packets.Hold(r.now, seq, make([]byte, 1000), wire.FixedHeaderSize)
		keyframes.Add(seq, uint32(seq-r.keyframe), 1000)
		r.OnSentFirst(r.now, seq, 0)
	}
	return r
}

func TestADistrustedNACKIsBelievedOnlyForAFirstKeyframeWhoseReportWasLost(t *testing.T) {
	r := newRig()
	r.link.nackTrust.distrusted = true
	refused := func(seq int64) bool {
		reason, refused := r.OnNACK(r.now+50*ms, seq)
		return refused && reason == counter.RefusedDistrusted
	}
	if !refused(r.keyframe) {
		t.Error("it was believed while a report could still come")
	}
	r.OnReportLost(r.now, r.keyframe, FirstCopy)
	r.OnReportLost(r.now, r.next, FirstCopy)
	if !refused(r.next) {
		t.Error("it was believed for another frame")
	}
	if r.opening = false; !refused(r.keyframe) {
		t.Error("it was believed once the picture had appeared")
	}
	r.opening = true
	if refused(r.keyframe) || r.delivery(r.keyframe).state != lost {
		t.Error("it was not believed")
	}
}

func TestFalseNACKsOfResentPacketsDiscreditOnlyTheirKind(t *testing.T) {
	for _, falseOfResent := range []bool{false, true} {
		for _, resent := range []bool{false, true} {
			r := newRig()
			r.opening = false
			if falseOfResent {
				r.OnSent(r.now, r.keyframe)
			}
			r.OnArrived(r.keyframe)
			for range 2 * maxFalseNACKs {
				r.OnNACK(r.now+100*ms, r.keyframe)
			}
			if r.link.Upkeep(0); resent {
				r.OnSent(r.now, r.next)
			}
			_, refused := r.OnNACK(r.now+300*ms, r.next)
			if believed := falseOfResent && !resent; refused == believed {
				t.Errorf("the false ones were of a resent packet: %v; this is: %v; it is refused: %v", falseOfResent, resent, refused)
			}
		}
	}
}

func TestOnlyAFirstKeyframeMaySpendTheReserve(t *testing.T) {
	r := newRig()
	r.link.Demand = unit.Mbps
	r.link.Upkeep(100_000)
	for seq, wantReserve := range map[int64]bool{r.keyframe: false, r.next: true} {
		if need, reserve := r.Need(seq); need != Insurance || reserve > 0 != wantReserve {
			t.Errorf("packet %d from the keyframe: need %d, with a reserve of %d", seq-r.keyframe, need, reserve)
		}
	}
}

func TestTokensAreNotScarceInABucketThatIsAsFullAsItMayBe(t *testing.T) {
	accepted := func(depth int) float64 {
		l := newRig().link
		l.Demand = 100 * unit.Mbps
		l.bucket.Configure(budget.Budget{Ratio: 1, BurstBytes: depth})
		l.bucket.Earn(depth)
		l.Upkeep(1 << 30)
		return l.odds.acceptedVideo
	}
	if whole, part := accepted(budget.Default.BurstBytes), accepted(budget.Default.BurstBytes/8); part != whole {
		t.Errorf("it accepts a risk of %v, and %v with the whole burst", part, whole)
	}
}

func TestAPatientViewersLateNACKBreaksNoChainWhileAReportMayStillConfirmThePacket(t *testing.T) {
	for _, patient := range []bool{false, true} {
		r := newRig()
		r.patient = patient
		late := r.now + budget.Default.MaxAge + 20*ms
		if reason, _ := r.OnNACK(late, r.next); reason != counter.RefusedLate || (r.delivery(r.next).state == sent) != patient {
			t.Errorf("patient %v: refused as %v, and in state %v", patient, reason, r.delivery(r.next).state)
		}
		r.OnReportLost(late, r.next, FirstCopy)
		if r.OnNACK(late, r.next); r.delivery(r.next).state != skipped {
			t.Errorf("patient %v: it was not believed once no report could come", patient)
		}
	}
}

func TestOnOneTCPConnectionOnlyAReportShowsARepairToBeLost(t *testing.T) {
	for name, c := range map[string]struct{ ordered, spread, overtaken, resent, believed bool }{
		"repaired on the uplink": {ordered: true, overtaken: true},
		"resent":                 {ordered: true, resent: true},
		"sent in order":          {ordered: true, believed: true},
		"on a bond":              {ordered: true, spread: true, overtaken: true, believed: true},
		"on UDP":                 {overtaken: true, believed: true},
	} {
		r := newRig()
		r.link.path.Ordered, r.link.path.Spread = c.ordered, c.spread
		if r.delivery(r.next).overtaken = c.overtaken; c.resent {
			r.OnSent(r.now, r.next)
		}
		now := r.now + 250*ms
		if _, refused := r.OnNACK(now, r.next); refused == c.believed {
			t.Errorf("%s: the NACK is refused: %v", name, refused)
		}
		r.OnLost(now, r.next, r.delivery(r.next).last)
		if need, _ := r.Need(r.next); need != Lost {
			t.Errorf("%s: after the report, its need is %d", name, need)
		}
	}
}

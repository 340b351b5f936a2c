package repair

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media/feedback"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// newDoubtfulRig has a keyframe that arrived, and no word to come of the next packet.
func newDoubtfulRig() (r *rig, deadline time.Duration) {
	r = newRig()
	r.link.nackTrust.distrusted = true
	r.OnArrived(r.keyframe)
	r.OnReportLost(r.now, r.next, FirstCopy)
	return r, r.link.PlayDeadline(r.now)
}

// rankAt is that of the packet after the keyframe, or Never if it is not due.
func (r *rig) rankAt(now time.Duration) time.Duration {
	for _, due := range r.AppendDue(now, 0, make([]Due, 0, 2)) {
		if due.Seq == r.next {
			return due.Rank
		}
	}
	return unit.Never
}

func TestAPacketsLastChanceRanksAheadOfItsEarlierOnes(t *testing.T) {
	r, deadline := newDoubtfulRig()
	if earlier, last := r.rankAt(deadline-60*ms), r.rankAt(deadline-12*ms); earlier == unit.Never || last >= earlier {
		t.Errorf("it ranks %v, and then %v", earlier, last)
	}
}

func TestOnlyTheLastCopyFollowsWithinABurstOfTheOneBefore(t *testing.T) {
	for left, wantDue := range map[time.Duration]bool{120 * ms: false, 40 * ms: true} {
		r, deadline := newDoubtfulRig()
		r.OnSent(deadline-left, r.next)
		if due := r.rankAt(deadline-left+33*ms) != unit.Never; due != wantDue {
			t.Errorf("33 ms after a copy that had %v left: due is %v", left, due)
		}
	}
}

func TestACopyIsRiskierThanTheAveragePacketAndMoreSoOnceItIsOverdue(t *testing.T) {
	r := newRig()
	record := r.delivery(r.next)
	loss, flying, overdue := r.link.path.Down.Expected(), r.risk(record, false), r.risk(record, true)
	if flying <= loss || overdue <= flying {
		t.Errorf("at a loss of %v, the risks are %v and %v", loss, flying, overdue)
	}
}

func TestASuspicionBringsACopyOnlyOnALinkThatLosesPackets(t *testing.T) {
	for lost, wantDue := range map[int]bool{0: false, 30: true} {
		r := newRig()
		r.link.path.Down.Add(lost, 1000)
		r.link.path.Upkeep(r.now)
		r.link.Upkeep(0)
		r.OnSuspected(r.now, r.next, FirstCopy)
		if due := r.rankAt(r.now+300*ms) != unit.Never; due != wantDue {
			t.Errorf("with %d of 1,000 lost, due is %v", lost, due)
		}
	}
}

func TestALongSilenceThatIsNoOutageRaisesTheDoubtInAPicture(t *testing.T) {
	r, deadline := newDoubtfulRig()
	now := deadline - 50*ms
	r.rankAt(now)
	usual := r.doubt
	r.link.path.Enter(feedback.Send{At: r.now})
	for at := r.now; at <= now; at += 5 * ms {
		r.link.path.WatchSilence(at, true)
	}
	if r.rankAt(now); r.link.path.Outage() || usual == 0 || r.doubt <= usual {
		t.Errorf("the doubt went from %v to %v", usual, r.doubt)
	}
}

// suspect is a feedback.Stream that counts how often it is suspected.
type suspect struct {
	feedback.Stream
	times int
}

func (s *suspect) OnSuspected(time.Duration, *feedback.Send) bool {
	s.times++
	return true
}

func TestANACKCastsSuspicionOnTheResendsThatLeftWithItsPacket(t *testing.T) {
	r := newRig()
	var beside, later suspect
	path := r.link.path
	r.delivery(r.next).transportSeq = path.NextNumber()
	path.Enter(feedback.Send{At: r.now})
	path.Enter(feedback.Send{At: r.now + 5*ms, Kind: feedback.Resend, Stream: path.AddStream(&beside)})
	path.Enter(feedback.Send{At: r.now + 40*ms, Kind: feedback.Resend, Stream: path.AddStream(&later)})
	if r.OnNACK(r.now+70*ms, r.next); beside.times != 1 || later.times != 0 {
		t.Errorf("they were suspected %d and %d times", beside.times, later.times)
	}
}

func TestInsuranceRanksLowerWhileNewVideoWaits(t *testing.T) {
	r, deadline := newDoubtfulRig()
	idle := r.rankAt(deadline - 60*ms)
	r.link.Waited = 80 * ms
	if busy := r.rankAt(deadline - 60*ms); idle == unit.Never || busy <= idle {
		t.Errorf("it ranks %v, and %v behind waiting video", idle, busy)
	}
}

func TestASmallEncodingOrAScreenIsInsuredSoonerThanALargeCamera(t *testing.T) {
	dueAt := func(small, screen bool) time.Duration {
		r, deadline := newDoubtfulRig()
		r.stream.Small, r.stream.Screen = small, screen
		now := r.now
		for now < deadline && r.rankAt(now) == unit.Never {
			now += ms
		}
		return now
	}
	if small, screen, large := dueAt(true, false), dueAt(false, true), dueAt(false, false); max(small, screen) > large-30*ms {
		t.Errorf("their copies are due %v and %v sooner", large-small, large-screen)
	}
}

func TestAThriftyRelayInsuresNothing(t *testing.T) {
	r, deadline := newDoubtfulRig()
	if r.link.Thrifty = true; r.rankAt(deadline-60*ms) != unit.Never {
		t.Error("a copy is due")
	}
}

func TestAStillScreensViewerSavesTokensForAPage(t *testing.T) {
	acceptedRisk := func(page unit.Rate) float64 {
		r := newRig()
		r.link.bucket.Earn(60_000)
		r.link.Demand, r.link.PageDemand = 150*unit.Kbps, page
		r.link.Upkeep(10 << 20)
		return r.link.odds.acceptedVideo
	}
	if screen, camera := acceptedRisk(1500*unit.Kbps), acceptedRisk(0); screen < 10*camera {
		t.Errorf("with few tokens, insurance starts at a risk of %v, and without a screen at %v", screen, camera)
	}
}

func TestASmallEncodingIsInsuredFromTheStartOnlyOnAFarLossyLink(t *testing.T) {
	for _, c := range []struct {
		small   bool
		lost    int
		rtt     time.Duration
		insured bool
	}{{true, 130, 180 * ms, true}, {false, 130, 180 * ms, false}, {true, 60, 180 * ms, false}, {true, 130, 90 * ms, false}} {
		r := newRig()
		path := r.link.path
		path.Down.Add(c.lost, 1000-c.lost)
		for path.Roll(); (path.RTT() - c.rtt).Abs() > ms; {
			path.AddRTT(c.rtt)
		}
		r.stream.Small = c.small
		r.link.Upkeep(0)
		if insured := r.rankAt(r.now+c.rtt-10*ms) != unit.Never; insured != c.insured {
			t.Errorf("%+v: insured %v", c, insured)
		}
	}
}

func TestNoCopyIsPlannedIntoTheSendersMargin(t *testing.T) {
	const margin = 30 * ms
	r, deadline := newDoubtfulRig()
	r.link.SendMargin = margin
	r.OnSent(deadline-margin-40*ms, r.next)
	if r.rankAt(deadline-margin-5*ms) == unit.Never {
		t.Error("the last copy is not due while it could leave")
	}
	if r.rankAt(deadline-margin+5*ms) != unit.Never {
		t.Error("a copy is due that would be dropped")
	}
}

func TestOnlyTheSmallEncodingStaysInsuredThroughAFall(t *testing.T) {
	for _, c := range []struct{ small, fallen, insured bool }{{true, true, true}, {false, true, false}, {true, false, false}} {
		r, deadline := newDoubtfulRig()
		r.stream.Small, r.link.Fallen, r.link.Short, r.link.Congested = c.small, c.fallen, true, true
		if insured := r.rankAt(deadline-60*ms) != unit.Never; insured != c.insured {
			t.Errorf("%+v: insured %v", c, insured)
		}
	}
}

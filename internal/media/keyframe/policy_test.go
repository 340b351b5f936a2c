package keyframe

import (
	"testing"
	"time"
)

func TestALargerClassNeedsAHigherRiskButNeverMoreThanCertainty(t *testing.T) {
	for _, c := range []struct {
		risk    float64
		viewers int
		want    Answer
	}{{0.05, 1, Needless}, {0.3, 1, Granted}, {0.3, 7, Needless}, {Certain, 200, Granted}} {
		if got := new(Policy).Weigh(time.Minute, Need{Risk: c.risk}, c.viewers); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

// requests counts those of a minute in which a need never ends, and each brings a keyframe.
func requests(p *Policy, need Need, viewers int) (count int, end time.Duration) {
	for end = time.Minute; end < 2*time.Minute; end += 10 * ms {
		p.Weigh(end, need, viewers)
		if due, _ := p.Due(end, 0, true); due {
			count++
			p.Arrived(end)
		}
	}
	return count, end
}

func TestOneViewerGetsHalfOfTheAllowanceAndLeavesOthersTheirKeyframe(t *testing.T) {
	if all, _ := requests(new(Policy), Need{Risk: Certain}, 2); all < 60 || all > 67 {
		t.Errorf("%d requests for everyone", all)
	}
	var p Policy
	one, now := requests(&p, Need{Risk: Certain, Viewer: p.NewViewer()}, 2)
	if one < 30 || one > 34 {
		t.Errorf("%d requests for one viewer", one)
	}
	p.Weigh(now, Need{Risk: Certain, Viewer: p.NewViewer()}, 2)
	if due, _ := p.Due(max(now, p.DueAt()), 0, true); !due {
		t.Error("another viewer must wait for the allowance")
	}
}

func TestARequestIsRepeatedOnlyOnALossyLink(t *testing.T) {
	for loss, wantRepeat := range map[float64]bool{0.01: false, 0.1: true} {
		var p Policy
		p.Weigh(time.Minute, Need{Risk: Certain}, 1)
		p.Due(time.Minute, loss, true)
		if due, fresh := p.Due(time.Minute+60*ms, loss, true); due != wantRepeat || fresh {
			t.Errorf("at a loss of %v: due %v, fresh %v", loss, due, fresh)
		}
	}
}

func TestTheNextRequestIsNotIgnoredForMeetingLessJitterThanTheLast(t *testing.T) {
	for _, jitter := range []time.Duration{ms, 5 * ms, 15 * ms} {
		var p Policy
		p.Weigh(time.Minute, Need{Risk: Certain}, 1)
		p.Due(time.Minute, 0, true)
		deafUntil := time.Minute + jitter + keyframeGap
		p.Arrived(time.Minute + 60*ms)
		if p.Weigh(time.Minute+100*ms, Need{Risk: Certain}, 1); p.DueAt() < deafUntil {
			t.Errorf("after %v of jitter, the next request is %v too soon", jitter, deafUntil-p.DueAt())
		}
	}
}

func TestAViewerWhoIsAloneMayHaveTheWholeAllowance(t *testing.T) {
	var p Policy
	if count, _ := requests(&p, Need{Risk: Certain, Viewer: p.NewViewer()}, 1); count < 60 {
		t.Errorf("%d requests", count)
	}
}

func TestRescuesAddLittleToAViewersShare(t *testing.T) {
	var p Policy
	if count, _ := requests(&p, Need{Risk: Certain, Viewer: p.NewViewer(), Again: true, Stood: time.Minute}, 2); count < 44 || count > 51 {
		t.Errorf("%d requests", count)
	}
}

func TestAViewerDoesNotPayDoubleForAKeyframeThatAnotherLacksToo(t *testing.T) {
	var p Policy
	if count, _ := requests(&p, Need{Risk: Certain, Viewer: p.NewViewer(), Again: true, Shared: true}, 2); count < 60 || count > 67 {
		t.Errorf("%d requests", count)
	}
}

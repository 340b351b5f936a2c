package allocate

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/track"
)

const large, small = 1400 * unit.Kbps, 120 * unit.Kbps

// viewer has a link whose rate the estimate knows, and on which every probe that fits passes.
type viewer struct {
	Allocator
	now     time.Duration
	changes []string
	probes  int
}

func (v *viewer) watch(view View) *Claim {
	c := new(Claim)
	v.Add(c, view, namedFlow{changes: &v.changes})
	return c
}

func camera(tutor bool) View {
	return View{Top: sending(large, false, tutor), Low: sending(small, true, tutor)}
}

func tile() View { return View{Top: sending(small, true, false), SmallTile: true} }

func (v *viewer) play(d time.Duration, usable unit.Rate) {
	v.now = max(v.now, time.Minute)
	for end := v.now + d; v.now < end; v.now += unit.Upkeep {
		link := Link{Estimate: usable, Usable: usable, Backlog: time.Second, Measured: true}
		v.Shed(v.now, link)
		if _, needed := v.Raise(v.now, link); needed > 0 {
			v.OnProbe(v.now)
			if v.probes++; needed <= usable {
				link.Proven = true
				v.Raise(v.now, link)
			}
		}
		v.ShareOut(usable, bwe.FillShare)
	}
}

func rungs(claims ...*Claim) (text string) {
	for _, c := range claims {
		text += [...]string{"-", "s", "L"}[c.Rung()]
	}
	return text
}

func TestEveryoneIsSmallBeforeAnyoneIsPausedAndTheTutorComesLast(t *testing.T) {
	var v viewer
	first, second, tutor := v.watch(camera(false)), v.watch(camera(false)), v.watch(camera(true))
	steps := []struct {
		kbps unit.Rate
		want string
	}{{5000, "LLL"}, {3500, "LsL"}, {2000, "ssL"}, {1000, "sss"}, {290, "s-s"}, {150, "--s"}, {50, "---"}}
	for i := range 2 * len(steps) { // down, and up again
		step := steps[min(i, 2*len(steps)-1-i)]
		if v.play(time.Minute, step.kbps*unit.Kbps); rungs(first, second, tutor) != step.want {
			t.Errorf("step %d: %s, want %+v", i, rungs(first, second, tutor), step)
		}
	}
}

func TestSmallTilesThatFitAreShownThoughALargeVideoBeforeThemDoesNot(t *testing.T) {
	for _, dip := range []time.Duration{0, 2 * time.Second} {
		var v viewer
		claims := []*Claim{v.watch(View{Top: sending(large, false, true)})}
		for range 6 {
			claims = append(claims, v.watch(tile()))
		}
		v.play(dip, 50*unit.Kbps)
		if v.play(10*time.Second, unit.Mbps); rungs(claims...) != "-LLLLLL" {
			t.Errorf("after a dip of %v: %s", dip, rungs(claims...))
		}
		if v.play(10*time.Second, 1700*unit.Kbps); rungs(claims...) != "LLL----" {
			t.Errorf("the tiles do not give way to the tutor: %s", rungs(claims...))
		}
	}
}

func TestASmallEncodingThatStartsCountsAsSmall(t *testing.T) {
	source := NewSource(track.Camera, true, false)
	if send(&source, small, 4); source.Demand() > 2*small {
		t.Errorf("it counts as %v", source.Demand())
	}
}

func TestAnEncodingThatRestsCostsWhatItsPublisherWouldBeToldToSend(t *testing.T) {
	for usable, want := range map[unit.Rate]string{170 * unit.Kbps: "s", 300 * unit.Kbps: "L", 900 * unit.Kbps: "L"} {
		var v viewer
		view := camera(true)
		c := v.watch(view)
		v.play(2*time.Second, usable)
		view.Top.SetNeeded(false)
		view.Top.Upkeep(time.Minute)
		view.Top.Elect(c.AppendVote(nil, view.Top))
		if v.play(10*time.Second, usable); rungs(c) != want {
			t.Errorf("on %v: %s", usable, rungs(c))
		}
	}
}

func TestALinkThatStaysSmallIsSeldomProbedWhileEveryoneMoves(t *testing.T) {
	var v viewer
	v.watch(camera(true))
	if v.play(time.Minute, unit.Mbps); v.probes < 5 || v.probes > 12 {
		t.Errorf("%d probes in a minute", v.probes)
	}
}

func TestOnlyAProbeRaisesAPictureThatMoves(t *testing.T) {
	var v viewer
	c := v.watch(camera(true))
	v.play(5*time.Second, unit.Mbps)
	link := Link{Usable: 9 * unit.Mbps, Measured: true}
	if v.Raise(v.now, link); c.Rung() != Low {
		t.Error("it rose on an untested estimate")
	}
}

func TestARungThatKeepsFailingIsTriedEverMoreSeldom(t *testing.T) {
	var v viewer
	c := v.watch(camera(true))
	for v.now < 3*time.Minute {
		v.play(unit.Upkeep, 9*unit.Mbps)
		c.OnStarved(v.now)
	}
	if len(v.changes) < 10 || len(v.changes) > 20 {
		t.Errorf("%d changes in two minutes", len(v.changes))
	}
}

func TestAPageOfSlidesIsNotTakenForARate(t *testing.T) {
	var v viewer
	screen := NewSource(track.Screen, false, true)
	send(&screen, 50*unit.Kbps, 20*meter.Spans)
	v.watch(View{Top: &screen})
	v.watch(View{Top: sending(800*unit.Kbps, false, true)})
	for range 2 * meter.Spans {
		send(&screen, 2*unit.Mbps, 1)
		v.play(unit.Upkeep, 1500*unit.Kbps)
	}
	if len(v.changes) > 0 {
		t.Error("a video was paused")
	}
}

func TestAPublisherSlowsForAWeakViewerOnlyWhereThatIsWorthIt(t *testing.T) {
	const good, weak, hopeless = 4000, 900, 200
	for _, c := range []struct {
		kbps     []unit.Rate
		stranded bool
		want     unit.Rate
	}{
		{[]unit.Rate{weak, good}, false, weak},
		{[]unit.Rate{weak, good, good}, false, good},
		{[]unit.Rate{weak, good, good}, true, weak},
		{[]unit.Rate{hopeless, good}, true, good},
		{[]unit.Rate{hopeless}, false, hopeless},
		{[]unit.Rate{hopeless, hopeless}, false, hopeless},
		{[]unit.Rate{hopeless, hopeless, good}, true, hopeless},
		{[]unit.Rate{hopeless, hopeless, good}, false, good},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			view := camera(true)
			if c.stranded {
				view.Low = nil
			}
			var votes []Vote
			for _, kbps := range c.kbps {
				votes = (&Claim{view: view, share: kbps * unit.Kbps}).AppendVote(votes, view.Top)
			}
			if got := view.Top.Elect(votes); got != c.want*unit.Kbps {
				t.Errorf("it is told %v", got)
			}
		})
	}
}

func TestALinkThatHoldsVideoBackAllocatesNothing(t *testing.T) {
	var v viewer
	v.watch(camera(true))
	v.watch(View{Top: sending(large, false, false)})
	v.play(5*time.Second, unit.Mbps)
	if allocations := testing.AllocsPerRun(5, func() { v.play(time.Second, unit.Mbps) }); allocations != 0 {
		t.Errorf("%v allocations a second", allocations)
	}
}

func TestCamerasThatAreOffTakeNoRoomOnAnyRung(t *testing.T) {
	var v viewer
	view := camera(true)
	claims := []*Claim{v.watch(view)}
	for range 6 {
		top, low := NewSource(track.Camera, false, false), NewSource(track.Camera, true, false)
		low.SetNeeded(false)
		claims = append(claims, v.watch(View{Top: &top, Low: &low}))
	}
	v.play(5*time.Second, 600*unit.Kbps)
	if limit := view.Top.Elect(claims[0].AppendVote(nil, view.Top)); rungs(claims...) != "sLLLLLL" || limit < 500*unit.Kbps || limit > 600*unit.Kbps {
		t.Errorf("%s, and the tutor is told %v", rungs(claims...), limit)
	}
}

func TestOneProbeBringsBackAllThatTheLastOwnerHadPaused(t *testing.T) {
	v := viewer{now: time.Minute}
	v.Inherit(v.now)
	var claims []*Claim
	for range 7 {
		c := v.watch(tile())
		c.HoldAt(v.now, Paused)
		c.Follow(v.now)
		claims = append(claims, c)
	}
	if v.play(minPause+unit.Upkeep, 20*unit.Mbps); rungs(claims...) != "LLLLLLL" || v.probes != 1 {
		t.Errorf("%s after %d probes", rungs(claims...), v.probes)
	}
}

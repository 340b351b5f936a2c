package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// queueFor has every client report a queue for a while, which heartbeats go round.
func (f *fixture) queueFor(d time.Duration) {
	f.health.Congested, f.health.People, f.health.QueuedPlaces = true, 100, 1
	f.run(d)
	f.health.Congested, f.health.QueuedPlaces = false, 0
}

// takesIn counts the pairs that begin here, of an endless crowd whose rooms peers have placed here.
func (f *fixture) takesIn(d time.Duration) (pairs int) {
	for end := f.now + d; f.now < end; f.run(detect.PingEvery) {
		for range 50 {
			r := room.Room{ID: fmt.Sprint("sent", f.revision), Epoch: 1, Owner: "n0", Members: make([]room.Member, 2)}
			if f.Admit(f.now, noon, &r, []string{"a", "b"}, true) == nil && r.Owner == "n0" {
				f.write(r)
				pairs++
			}
		}
	}
	return pairs
}

func TestDelaySlowsARelaysIntakeAndCalmSpeedsItUpAgain(t *testing.T) {
	f := newFixture(3)
	if pairs := f.takesIn(time.Second); pairs != 500 {
		t.Errorf("with no delay, it took %d pairs of 500", pairs)
	}
	f.queueFor(2 * time.Second)
	for _, step := range []struct{ least, most int }{{5, 20}, {20, 60}, {80, 200}} {
		if pairs := f.takesIn(2 * time.Second); pairs < step.least || pairs > step.most {
			t.Errorf("%+v: it took %d pairs", step, pairs)
		}
		f.run(2 * time.Second)
	}
	if f.run(time.Second); f.Report(f.now).Strain != 0 {
		t.Errorf("a strain of %v is left", f.Report(f.now).Strain)
	}
}

func TestALessonThatHasBegunIsNotPaced(t *testing.T) {
	f, r := newFixture(1), running("r", 2, "dead")
	f.queueFor(2 * time.Second)
	ReleaseOrphan(&r, r)
	if r, err := f.admit(r); err != nil || r.Owner != "n0" {
		t.Errorf("got %v, on %q", err, r.Owner)
	}
}

func TestAStrainedPeerGetsOnlyThisRelaysPartOfItsPace(t *testing.T) {
	candidates := []candidate{{name: "here", closed: true, reached: true, limit: 5000, cores: 8}, {name: "strained", strain: 5, limit: 5000, cores: 8}}
	p, sent := newPlacer(), 0
	for i := range 100 {
		if owner := p.choose(time.Hour, fmt.Sprint(i), 2, candidates); owner != "" {
			sent++
		}
	}
	if sent != 4 { // half of 12.5 streams
		t.Errorf("it got %d pairs at once", sent)
	}
}

func TestARelayBehindItsOwnQueueShedsItsOverheadEvenAlone(t *testing.T) {
	f := newFixture(3)
	may := func(canWait bool) bool { return f.MayCall(f.now, "n1", 200*time.Millisecond, canWait) }
	f.report("n1", func(r *detect.Report) { r.Strain = 1 })
	f.health.Congested, f.health.People = true, 100
	if f.run(time.Second); f.RationsPackets(f.now) || f.OwnQueue(f.now) > 0 || !may(true) {
		t.Error("one school's queue passed for the relay's")
	}
	if f.queueFor(time.Second); may(true) || !may(false) {
		t.Errorf("it makes a call that can wait: %v, and one that cannot: %v", may(true), may(false))
	}
	if !f.MayCall(f.now, "n2", 200*time.Millisecond, true) {
		t.Error("it cannot learn when a calm standby is ready for its rooms")
	}
	if f.health.Congested = true; !f.RationsPackets(f.now) {
		t.Error("it does not ration packets")
	}
	if f.run(time.Second); !may(true) {
		t.Error("calls are held back after the queue has gone")
	}
	if f.report("n1", func(r *detect.Report) { r.Queued = true }); may(true) {
		t.Error("it repeats calls into a peer's queue")
	}
}

package plan

import (
	"errors"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestAStallRefusesNoLessonForGoodUntilItLasts(t *testing.T) {
	for name, stall := range map[string]func(*Health){
		"its shard is starved":  func(h *Health) { h.Starved = true },
		"its measure is spoilt": func(h *Health) { h.Lagging, h.Margin = true, h.Capacity },
	} {
		stalled, asked := newFixture(2), newFixture(2)
		stalled.reports["n1"], asked.health.Capacity = detect.Report{Draining: true}, 0
		stall(&stalled.health)
		for i, want := range []error{ErrNotNow, ErrNotNow, ErrFull} {
			stalled.run(4 * time.Second)
			asked.reports["n1"] = stalled.Report(stalled.now)
			asked.run(time.Second)
			for through, f := range map[string]*fixture{"itself": stalled, "a peer": asked} {
				if err := f.AdmitOrRefuse(f.now, noon, &room.Room{ID: "r"}, []string{"ann"}, time.Duration(i+1)*4*time.Second); !errors.Is(err, want) {
					t.Errorf("%s, through %s: got %v, want %v", name, through, err, want)
				}
			}
		}
	}
}

func TestARelayThatLagsDoubtsItsPortsOnlyIfItForwardsNothing(t *testing.T) {
	for streams, want := range map[int]bool{0: true, 2: false} {
		f := newFixture(3)
		f.health.Saturated, f.health.Streams = true, streams
		if f.run(time.Second); f.DoubtsPorts(f.now) != want {
			t.Errorf("wrong with %d streams", streams)
		}
	}
}

func TestAStallDoesNotOpenARelayThatClientsCannotReach(t *testing.T) {
	f := newFixture(3)
	f.miss("a", "b", "c")
	f.review()
	f.now += 2 * time.Second
	f.ReviewReach(f.now, func(int) Port { return Port{SinceConnected: time.Hour} })
	if f.Unfit() == "" {
		t.Error("it is fit")
	}
}

func TestNoLessonWaitsForTheSheddingOfAnOwnerThatForwardsNothing(t *testing.T) {
	f := newFixture(3)
	f.standBy(5)
	f.health.Saturated = true
	f.report("n1", func(r *detect.Report) { r.People, r.Saturated, r.Lagging = 5, true, true })
	f.run(time.Second)
	f.Complained(f.now, "0")
	if f.take(f.decide(map[string]room.Presence{"0": {Epoch: 1, Complaining: []string{"tutor"}}})) != 1 {
		t.Error("the room stays where its tutor cannot connect")
	}
}

package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// behindAQueue gives n0 500 pairs, whose queue begins at half a second and changes at a slope. It returns the excess after a time.
func behindAQueue(slope float64, lasts time.Duration) (f *fixture, excess int) {
	f = newFixture(4)
	for i := range 500 {
		f.write(running(fmt.Sprint("own", i), 2, "n0", "n1", "n2"))
	}
	f.run(time.Second)
	f.health.Congested, f.health.QueuedPlaces, f.health.People = true, 1, 1000
	for began := f.now; f.now-began < lasts; f.run(detect.TickEvery) {
		f.health.Queue = 500*time.Millisecond + time.Duration(slope*float64(f.now-began))
	}
	return f, f.Report(f.now).Excess
}

func TestARelayOffersAsMuchAsItsQueuesSlopeShows(t *testing.T) {
	for _, c := range []struct {
		slope       float64
		lasts       time.Duration
		least, most int
	}{{0.2, 2 * time.Second, 270, 290}, {0, 2 * time.Second, 95, 105}, {-0.15, 2 * time.Second, 0, 0}, {1, time.Second, 0, 0}} {
		if _, excess := behindAQueue(c.slope, c.lasts); excess < c.least || excess > c.most {
			t.Errorf("%+v: it offers %d streams of 1,000", c, excess)
		}
	}
}

func TestARelayBehindAQueueDoesNotBlameItsPorts(t *testing.T) {
	f, _ := behindAQueue(0, time.Second)
	f.SetPortFault("no peer reaches it")
	for i := range enoughMisses {
		f.Missed(f.now, fmt.Sprint("own", i), 0)
	}
	if r := f.Report(f.now); r.Draining || r.Missed {
		t.Errorf("it reports %+v", r)
	}
}

func TestBehindAQueueOnlyACalmRelayBecomesANewStandby(t *testing.T) {
	for strain, wanted := range map[float64]bool{0: true, 1: false} {
		f, _ := behindAQueue(0, time.Second)
		f.report("n3", func(r *detect.Report) { r.Strain = strain })
		f.report("n2", func(r *detect.Report) { r.Strain = 1 })
		if changed := f.upkeep(); changed > 0 != wanted || changed > repairsPerRound {
			t.Errorf("beside an idle relay with a strain of %v, %d rooms got other standbys in one round", strain, changed)
		}
	}
}

// offer has a peer report an excess, and makes n0 the first standby of 100 of its rooms.
func (f *fixture) offer(peer string, excess int) {
	for i := range 100 {
		f.write(running(fmt.Sprint(peer, "-", i), 2, peer, "n0"))
	}
	f.report(peer, func(r *detect.Report) {
		r.Congested, r.Queued, r.Strain, r.Rooms, r.Reserved, r.Excess = true, true, mostStrain, 500, 1000, excess
	})
}

func TestAnEmptyRelayRelievesTheFullestOwnerAtThatOnesPace(t *testing.T) {
	f := newFixture(4)
	f.offer("n1", 100)
	f.offer("n2", 300)
	f.run(evenAfterMove)
	taken := f.takeFor(2*time.Second, nil)
	if spared := f.Rooms(func(r *room.Room) bool { return r.Owner == "n1" }); taken < 35 || taken > 50 || len(spared) < 100 {
		t.Errorf("it took %d rooms in 2 s, and left %d to the lighter owner", taken, len(spared))
	}
}

func TestBehindItsOwnersQueueARoomThatComplainsGoesFirstButOnlyAsPartOfTheExcess(t *testing.T) {
	for excess, want := range map[int]string{0: "n1", 100: "n0"} {
		f := newFixture(4)
		f.offer("n1", excess)
		f.run(evenAfterMove)
		f.takeFor(500*time.Millisecond, nil)
		f.Complained(f.now, "n1-99")
		f.takeFor(detect.TickEvery, map[string]room.Presence{"n1-99": {Epoch: 1, Complaining: []string{"ann", "bob"}}})
		if owner := f.room("n1-99").Owner; owner != want {
			t.Errorf("with an excess of %d, its owner is %s", excess, owner)
		}
	}
}

func TestAHitchClosesARelayOnlyWhileItLasts(t *testing.T) {
	f, _ := behindAQueue(0, 700*time.Millisecond)
	f.health.Congested, f.health.Queue, f.health.QueuedPlaces = false, 0, 0
	f.run(20 * time.Second)
	f.health.Congested, f.health.Queue = true, 200*time.Millisecond
	f.run(300 * time.Millisecond)
	f.health.Queue = 0
	if f.run(300 * time.Millisecond); f.Report(f.now).Limit == 0 || !f.takesNow() {
		t.Errorf("it reports %+v", f.Report(f.now))
	}
}

func TestTheLastRelayTakesTheRoomsOfOneThatDiedBehindAQueue(t *testing.T) {
	for _, c := range []struct {
		excess      int
		allWereFull bool
	}{{0, false}, {100, false}, {100, true}} {
		f := newFixture(3)
		if f.offer("n1", c.excess); c.allWereFull {
			f.health.Congested, f.health.People = true, 100
			f.starve(2, 100)
		}
		clear(f.reports)
		f.run(time.Second)
		complaining := map[string]room.Presence{}
		for i := range 100 {
			id := fmt.Sprint("n1-", i)
			complaining[id] = room.Presence{Epoch: 1, Complaining: []string{"ann", "bob"}}
			f.Complained(f.now, id)
		}
		if taken := f.takeFor(500*time.Millisecond, complaining); taken != 100 {
			t.Errorf("%+v: it took %d rooms of 100", c, taken)
		}
	}
}

func TestASilentOwnersQueueHoldsBackNoComplaintForLong(t *testing.T) {
	f := newFixture(3)
	f.offer("n1", 0)
	clear(f.reports)
	f.run(shortageLasts + time.Second)
	f.Complained(f.now, "n1-0") // too few rooms to call it dead
	if f.takeFor(detect.TickEvery, map[string]room.Presence{"n1-0": {Epoch: 1, Complaining: []string{"ann", "bob"}}}) != 1 {
		t.Error("the room stayed")
	}
}

// Each subscriber's estimate then backs off, so the queue peaks every 2 s and never stands.
func TestARelayWhoseVideoKeepsFillingItsNetworkOffersSomeOfIt(t *testing.T) {
	f, offered := behindAQueue(0, 0)
	for range 15 {
		f.health.Queue, f.health.QueuedPlaces = 110*time.Millisecond, 1
		f.run(700 * time.Millisecond)
		offered = max(offered, f.Report(f.now).Excess)
		f.health.Queue, f.health.QueuedPlaces = 0, 0
		f.run(1300 * time.Millisecond)
	}
	if f.intake.strain < spentStrain {
		t.Fatalf("its strain is only %v", f.intake.strain)
	}
	knownbug.Expect(t, "weak-network-keeps-its-video", func(t testing.TB) {
		if offered == 0 {
			t.Error("it offered nothing in 30 s")
		}
	})
}

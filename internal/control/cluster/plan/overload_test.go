package plan

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// starve has the first peers report that they are starved.
func (f *fixture) starve(peers, people int) {
	for i := range peers {
		f.report(fmt.Sprint("n", i+1), func(r *detect.Report) { r.Starved, r.People = true, people })
	}
}

func TestRoomsLeaveAtOnceForAFaultAndSlowlyInACommonOverload(t *testing.T) {
	for _, c := range []struct{ starved, people, least, most int }{{2, 50, 200, 200}, {3, 0, 200, 200}, {3, 50, 12, 17}} {
		f := newFixture(8)
		for i := range 100 {
			f.write(running(fmt.Sprint("own", i), 2, "n0"))
		}
		f.standBy(200)
		if f.starve(c.starved, c.people); f.RationsPackets(f.now) {
			t.Error("it rations packets, though its network has space")
		}
		if taken := f.takeFor(5*time.Second, nil); taken < c.least || taken > c.most {
			t.Errorf("%+v: it took %d", c, taken)
		}
	}
}

func TestARelayWhoseNetworkWasFullRelievesOnlyOneThatIsWorseOffButTakesADeadPeersRooms(t *testing.T) {
	f := newFixture(8)
	for i := range 100 {
		f.write(running(fmt.Sprint("own", i), 2, "n0"))
	}
	f.standBy(200)
	f.health.Congested, f.health.People = true, 200
	if f.run(time.Second); f.RationsPackets(f.now) {
		t.Error("it rations packets, though its rooms could go anywhere")
	}
	f.starve(2, 50)
	if f.run(time.Second); !f.RationsPackets(f.now) {
		t.Error("it does not ration packets")
	}
	for i := range 20 {
		f.write(running(fmt.Sprint("own", i), 2, "n5"))
	}
	whileFull := f.takeFor(5*time.Second, nil)
	f.health.Congested = false
	later := f.takeFor(20*time.Second, nil)
	f.report("n1", func(r *detect.Report) { r.Strain = mostStrain })
	fromSpent := f.takeFor(2*time.Second, nil)
	delete(f.reports, "n1")
	if atDeath := f.takeFor(time.Second, nil); whileFull != 0 || later != 0 || fromSpent == 0 || fromSpent > 5 || atDeath != 200-fromSpent {
		t.Errorf("it took %d rooms while full, %d later, %d from a spent relay, and %d at the death", whileFull, later, fromSpent, atDeath)
	}
}

func TestAStarvedRelayThatMissesItsPeersDoesNotCallTheClusterFull(t *testing.T) {
	f := newFixture(3)
	f.health.Starved = true
	f.now += 500 * time.Millisecond
	f.Tick(f.now, f.health)
	r := room.Room{ID: "new", Members: make([]room.Member, 2)}
	if err := f.AdmitOrRefuse(f.now, noon, &r, []string{"client"}, 0); !errors.Is(err, ErrNotNow) {
		t.Errorf("got %v", err)
	}
}

func TestTheFewRelaysThatWereNeverShortDoNotGetAWholeRush(t *testing.T) {
	for starved, want := range map[int]string{2: "n0", 7: "n1"} {
		f := newFixture(8)
		for i := range 150 {
			f.write(running(fmt.Sprint("own", i), 2, "n0"))
		}
		for i := 1; i < 8; i++ {
			f.report(fmt.Sprint("n", i), func(r *detect.Report) { r.Reserved, r.Shunned = 100+i, true })
		}
		f.starve(starved, 50)
		if owner, err := f.begin(2); owner != want {
			t.Errorf("with %d starved relays, a lesson went to %q: %v", starved, owner, err)
		}
	}
}

func TestAFullNetworkIsRelievedByARelayThatCarriesFarLess(t *testing.T) {
	for theirs, want := range map[int]int{220: 0, 400: 50} {
		f := newFixture(8)
		for i := range 100 {
			f.write(running(fmt.Sprint("own", i), 2, "n0"))
		}
		f.standBy(200)
		f.health.Starved, f.health.People = true, 200
		f.starve(3, 50)
		f.health.Starved = false
		f.report("n1", func(r *detect.Report) { r.Starved, r.Congested, r.Reserved, r.Strain = false, true, theirs, mostStrain })
		if taken := f.takeFor(30*time.Second, nil); taken != want {
			t.Errorf("with 200 streams, it took %d pairs from a relay with %d", taken, theirs)
		}
	}
}

package plan

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

// Heartbeats may go round the queue that the clients' media is in.
func TestCongestionThatOnlyClientsShowRefusesLessonsOnceItLasts(t *testing.T) {
	f := newFixture(3)
	for i := range 50 {
		f.write(running(fmt.Sprint("own", i), 2, "n0"))
	}
	for name := range f.reports {
		f.report(name, func(r *detect.Report) { r.Congested, r.People, r.Limit = true, 50, 0 })
	}
	for _, step := range []struct {
		congested bool
		lasts     time.Duration
		want      error
	}{
		{true, 6 * time.Second, nil},
		{true, 6 * time.Second, ErrNotNow},
		{true, 12 * time.Second, ErrNotNow},
		{false, 5 * time.Second, nil},
	} {
		f.health.Congested, f.health.Queue, f.health.People = step.congested, time.Second, 50
		f.run(step.lasts)
		f.rooms.age(f.now)
		if _, err := f.begin(2); !errors.Is(err, step.want) {
			t.Errorf("%+v: %v", step, err)
		}
	}
}

// beginBesideASchool begins a lesson once the clients of all relays have long been behind a queue.
func beginBesideASchool(othersSpared bool) error {
	f := newFixture(3)
	for i := range 50 {
		f.write(running(fmt.Sprint("own", i), 2, "n0"))
	}
	for name := range f.reports {
		f.report(name, func(r *detect.Report) { r.Congested, r.People, r.Limit = true, 50, 0 })
	}
	f.health.Congested, f.health.Confined, f.health.Queue, f.health.People = true, othersSpared, time.Second, 50
	f.run(24 * time.Second)
	f.rooms.age(f.now)
	_, err := f.begin(2)
	return err
}

func TestASchoolsFullLinkRefusesNobodyElse(t *testing.T) {
	if err := beginBesideASchool(true); err != nil {
		t.Error(err)
	}
}

func TestRelaysThatCarryOnlyOneSchoolRefuseNobodyElse(t *testing.T) {
	err := beginBesideASchool(false)
	knownbug.Expect(t, "relays-of-one-school-refuse-others", func(t testing.TB) {
		if err != nil {
			t.Error(err)
		}
	})
}

func TestAPeerWhosePongsAreAllLostLivesWhileItsPingsSayThatItStruggles(t *testing.T) {
	f := newFixture(4)
	f.standBy(5)
	delete(f.reports, "n1")
	for range 5 {
		if f.Pinged(f.now, "n1", true); f.takeFor(time.Second, nil) > 0 {
			t.Fatal("it was taken for dead")
		}
	}
	if taken := f.takeFor(time.Second, nil); taken != 5 {
		t.Errorf("%d rooms were taken within 2 s of its last ping", taken)
	}
}

func TestARelayThatIsStuckOrHearsNoPeerDoesNotSayThatItStruggles(t *testing.T) {
	for _, c := range []struct {
		stall, unpinged time.Duration
		want            bool
	}{{0, 100 * time.Millisecond, true}, {time.Second, 100 * time.Millisecond, false}, {0, time.Second, false}} {
		f := newFixture(3)
		f.health.Congested, f.health.Stall = true, c.stall
		f.Pinged(f.now, "n1", false)
		if f.run(c.unpinged); f.struggles(f.now) != c.want {
			t.Errorf("wrong at %+v", c)
		}
	}
}

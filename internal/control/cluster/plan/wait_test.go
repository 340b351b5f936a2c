package plan

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// await reviews a lesson as the line does, and returns its answer and the whole wait.
func (f *fixture) await(r *room.Room, waited time.Duration) (time.Duration, error) {
	for ; !f.Answers(f.now, *r, waited) && waited < time.Minute; waited += detect.PingEvery {
		f.run(detect.PingEvery)
	}
	return waited, f.AdmitOrRefuse(f.now, noon, r, []string{"ann"}, waited)
}

func TestWhateverKeepsTheRelaysShutAWaitEndsInTime(t *testing.T) {
	for name, shut := range map[string]func(*detect.Report){
		"full":  func(r *detect.Report) { r.Reserved = r.Limit },
		"paced": func(r *detect.Report) { r.Wary, r.Strain = true, 1 },
		"spent": func(r *detect.Report) { r.Wary, r.Strain, r.Limit = true, mostStrain, 0 },
	} {
		f, r := newFixture(9), room.Room{ID: "r"}
		f.health.Capacity = 0
		for peer := range f.reports {
			f.report(peer, shut)
		}
		if waited, err := f.await(&r, 0); waited != SpaceWithin || !errors.Is(err, ErrFull) || !WasRefused(r, noon, 0) {
			t.Errorf("%s: %v after %v", name, err, waited)
		}
	}
}

func TestTimeWithoutAStoreIsNoWaitForSpace(t *testing.T) {
	f := full()
	f.storeless = true
	f.run(20 * time.Second)
	f.storeless = false
	if waited, err := f.await(&room.Room{ID: "r"}, 20*time.Second); waited < 20*time.Second+SpaceWithin || !errors.Is(err, ErrFull) {
		t.Errorf("%v after %v", err, waited)
	}
}

func TestALessonThatIsPassedOnTakesItsWaitAlongUntilItIsAnswered(t *testing.T) {
	sender, r := newFixture(2), room.Room{ID: "r"}
	sender.health.Capacity = 0
	sender.run(time.Second)
	if _, err := sender.await(&r, 8*time.Second); err != nil || r.Owner != "n1" || r.WaitedMS != 9000 {
		t.Fatalf("got %v, on %q, after %d ms", err, r.Owner, r.WaitedMS)
	}
	r.Owner = "n0"
	for _, owner := range []*fixture{full(), newFixture(1)} {
		answered := r.Clone()
		if _, err := owner.await(&answered, 8*time.Second); answered.WaitedMS != 0 {
			t.Errorf("after %v, the next lesson would inherit the wait", err)
		}
	}
}

func TestSpaceThatComesFreeIsHeldForTheOldestLesson(t *testing.T) {
	f, old, young := full(), room.Room{ID: "old"}, room.Room{ID: "young"}
	f.Remove("first", 9)
	if !f.Answers(f.now, old, 2*time.Second) || f.Answers(f.now, young, time.Second) {
		t.Error("the review has not chosen just the older")
	}
	_, second := f.admit(young)
	if _, first := f.admit(old); first != nil || !errors.Is(second, ErrNotNow) {
		t.Errorf("the older gets %v, and the younger %v", first, second)
	}
}

func TestALessonFindsTheOneRelayWithSpaceAmongHundreds(t *testing.T) {
	f, r := newFixture(400), room.Room{ID: "r"}
	f.health.Capacity = 0
	for i := 1; i < 400; i++ {
		if i != 250 {
			f.reports[fmt.Sprint("n", i)] = detect.Report{Reserved: 3000, Limit: 3000, Capacity: 4500, Cores: 8}
		}
	}
	f.run(21 * time.Second)
	if waited, err := f.await(&r, 0); err != nil || r.Owner != "n250" || waited > time.Second {
		t.Errorf("got %v on %q, after %v", err, r.Owner, waited)
	}
}

func TestNoNewLessonGetsTheSpaceOfOneThatIsAboutToBeTakenOver(t *testing.T) {
	f := newFixture(3)
	before := f.Report(f.now).Limit
	f.write(running("class", 8, "n1", "n0"))
	delete(f.reports, "n1")
	if f.run(time.Second); f.Report(f.now).Limit != before-56 {
		t.Errorf("the limit went from %d to %d", before, f.Report(f.now).Limit)
	}
}

func TestAPeersSpaceIsNotGivenTwiceWhileASlowStoreWritesTheFirstChoice(t *testing.T) {
	f := newFixture(2)
	f.health.Capacity, f.health.WriteTakes = 0, time.Second
	f.report("n1", func(r *detect.Report) { r.Limit = 2 })
	_, first := f.admit(room.Room{ID: "first"})
	f.run(time.Second)
	if _, second := f.admit(room.Room{ID: "second"}); first != nil || !errors.Is(second, ErrNotNow) {
		t.Errorf("got %v, and then %v", first, second)
	}
}

func TestARoomThatComesBackIsNotSentAgainByTheChoiceThatSentItAway(t *testing.T) {
	f := newFixture(2)
	f.write(running("busy", 8, "n0"))
	f.write(running("busier", 8, "n0"))
	f.write(running("busiest", 8, "n0"))
	r, _ := f.admit(room.Room{ID: "r"})
	sentTo := r.Owner
	r.Release()
	r.Owner = "n0"
	if r, err := f.admit(r); sentTo != "n1" || err != nil || r.Owner != "n0" {
		t.Errorf("it went to %q, and then to %q: %v", sentTo, r.Owner, err)
	}
}

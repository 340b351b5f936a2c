package bills

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

var seeds = flag.Uint64("seeds", 200, "how many runs of the model to play")

// billed returns the stays of every lesson.ended, once they agree with the other events and with what is stored.
func (w *world) billed() (billed []room.Stay, _ error) {
	ids, counts := map[string]bool{}, map[string]int{}
	for _, e := range w.stored.Outbox.Events {
		id := cmp.Or(e.Name, fmt.Sprint(e.Number))
		if ids[id] || e.Lesson == 0 {
			return nil, fmt.Errorf("%+v repeats an ID, or has no lesson", e)
		}
		ids[id] = true
		switch {
		case e.Type == room.LessonStarted:
			counts[fmt.Sprint("the bill of ", e.Lesson)]++
		case e.Type == room.MemberJoined:
			counts[fmt.Sprint("the leave of ", e.Member, e.At)]++
		case e.Type == room.MemberLeft:
			counts[fmt.Sprint("the leave of ", e.Member, e.Stays[0].From)]--
		case e.Type == room.LessonEnded && !e.Further:
			counts[fmt.Sprint("the bill of ", e.Lesson)]--
		}
		if e.Type == room.LessonEnded {
			billed = append(billed, e.Stays...)
		}
	}
	if maps.DeleteFunc(counts, func(_ string, n int) bool { return n == 0 }); len(counts) > 0 {
		return nil, fmt.Errorf("these are missing: %v", counts)
	}
	byMember := func(a, b room.Stay) int {
		return cmp.Or(cmp.Compare(a.Member, b.Member), cmp.Compare(a.From, b.From), cmp.Compare(a.Until, b.Until))
	}
	kept := append(room.StaysIn(w.pages), w.stored.Attendance.Stays...)
	slices.SortFunc(billed, byMember)
	if slices.SortFunc(kept, byMember); !slices.EqualFunc(billed, kept, func(a, b room.Stay) bool { a.Back, a.Bill = b.Back, b.Bill; return a == b }) {
		return nil, fmt.Errorf("%+v are billed, and %+v stored", billed, kept)
	}
	return billed, nil
}

// doubled finds two visits that share time or a start. Each member's must be in order.
func (w *world) doubled(billed []room.Stay) error {
	for i, s := range billed {
		if slices.ContainsFunc(billed[:i], func(o room.Stay) bool {
			return o.Member == s.Member && (min(o.Until, s.Until) > s.From || o.From == s.From)
		}) {
			return fmt.Errorf("%s has two visits at %v", s.Member, s.From.Time().Sub(w.start).Seconds())
		}
	}
	return nil
}

func (w *world) judge(billed []room.Stay, err error) error {
	const accuracy, leave = 3000, room.Millis(room.LeaveAfter / time.Millisecond)
	second := func(at room.Millis) float64 { return at.Time().Sub(w.start).Seconds() }
	err = cmp.Or(w.doubled(billed), err)
	for _, s := range billed {
		w.log = append(w.log, fmt.Sprint("[", s.Member, " ", second(s.From), second(s.Until), s.Estimated, "]"))
		last := s.From
		for _, at := range slices.Sorted(slices.Values(w.heard[s.Member])) {
			if at > last && at <= last+leave {
				last = at
			}
		}
		if last < s.Until || s.Until > s.From && !slices.ContainsFunc(w.heard[s.Member], func(at room.Millis) bool { return at <= s.Until && at >= s.Until-leave }) {
			err = fmt.Errorf("%s is billed unheard after %v", s.Member, second(last))
		}
	}
	for i, s := range billed {
		j := slices.IndexFunc(billed[i+1:], func(next room.Stay) bool { return next.Member == s.Member && next.Until > next.From })
		if j < 0 || s.Until == s.From || s.Lesson != billed[i+1+j].Lesson || w.barred[s.Member] {
			continue
		}
		last, resumed := s.Until, billed[i+1+j].From
		for _, at := range slices.Sorted(slices.Values(w.owed[s.Member])) {
			if at > last && at <= min(last+leave, resumed) {
				last = at
			}
		}
		if resumed > s.Until+accuracy && resumed <= last+leave {
			err = fmt.Errorf("%s's short gap at %v is not billed", s.Member, second(s.Until))
		}
	}
	if len(w.doubtful) > 0 && !w.mayDoubt {
		err = fmt.Errorf("%+v is doubtful", w.doubtful)
	}
	for member, packets := range w.owed {
		for _, at := range packets {
			near := func(s room.Stay) bool { return s.Member == member && s.From-accuracy <= at && at <= s.Until+accuracy }
			isShown := func(s room.Span) bool { return near(room.Stay{Member: s.Member, From: s.From, Until: s.Until}) }
			isLong := !slices.ContainsFunc(billed, near) && !slices.ContainsFunc(w.doubtful, isShown) // what clocks and delays might leave over is not billed late
			for before := at - accuracy - 500; before < at; before += 500 {
				isLong = isLong && slices.Contains(packets, before)
			}
			if isLong {
				err = fmt.Errorf("%s is not billed at %v", member, second(at))
			}
		}
	}
	for _, r := range w.relays {
		if left := r.keeper.book(func(*entry) bool { return true }); len(left)+len(w.books) > 0 {
			err = cmp.Or(err, fmt.Errorf("%s still has %+v, and the store %+v", r.name, left, w.books))
		}
	}
	return err
}

func TestNoSecondIsBilledTwiceOrUnheardAndNoneInASurvivingBookIsLost(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.play([]int{4, 20}[seed%2], nil)
			if err := w.judge(w.billed()); err != nil {
				t.Errorf("seed %d: %v\n%s", seed, err, strings.Join(w.log, " "))
			}
		})
	}
}

// Bob is sent to wait and let in every few seconds, so his visits soon leave the record. A relay that was away has missed some of that.
func TestNoVisitOfSomeoneWhoOftenWaitsComesTwice(t *testing.T) {
	for seed := range *seeds / 4 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.calm = seed%2 == 0
			_ = w.stored.SetMember("bob", "", []room.Role{room.Assistant, room.Assistant, room.Student, room.Observer}[seed/2%4])
			w.play(4, func(step int) {
				if step >= 600 {
					return
				}
				for _, p := range w.pupils {
					if p.client != "" && !p.silent {
						p.changeAt = w.now.Add(time.Hour)
					}
				}
				if bob, _ := w.stored.Member("bob"); w.random.IntN(6) == 0 && !w.now.Before(w.storeBackAt) {
					bob.Waiting = !bob.Waiting
					w.edit(func(r *room.Room) { _ = r.PutMember(bob) })
				}
				switch r, dice := w.relays[w.random.IntN(len(w.relays))], w.random.IntN(40); {
				case r.keeper == nil:
				case dice == 0:
					r.healsAt = w.now.Add(time.Duration(1+w.random.IntN(6)) * time.Second)
				case dice == 1:
					r.crash(false, 6*time.Second)
				}
			})
			billed, err := w.billed()
			if err := cmp.Or(w.doubled(billed), err); err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
		})
	}
}

// Each silence is near the limit, and its member's owner often fails just after it begins. A standby hears only a check in each 2.5 s.
func TestAGapThatAnyBookShowsToBeShortIsBilled(t *testing.T) {
	for seed := range *seeds / 4 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.checksEvery, w.calm = 2500, true
			ann, bob, failAt := w.pupils[0], w.pupils[1], time.Time{}
			w.play([]int{4, 20}[seed%2], func(step int) {
				if bob.client != "" {
					bob.changeAt = w.now.Add(time.Hour)
				}
				if ann.client != "" && !ann.silent {
					ann.changeAt = w.now.Add(time.Hour)
				}
				if step%120 == 60 && ann.client != "" {
					ann.silent, ann.changeAt = true, w.now.Add(12*time.Second+time.Duration(w.random.IntN(9))*tick)
					failAt = w.now.Add(time.Duration(w.random.IntN(12)) * tick)
					w.note("silent until", ann.changeAt.Sub(w.start))
				}
				if owner := w.relay(w.stored.Owner); w.now.Equal(failAt) && owner.keeper != nil {
					owner.healsAt = w.now.Add(time.Duration(2+w.random.IntN(30)) * time.Second)
					w.note("cut", owner.name, owner.healsAt.Sub(w.now))
				}
			})
			if err := w.judge(w.billed()); err != nil {
				t.Errorf("seed %d: %v\n%s", seed, err, strings.Join(w.log, " "))
			}
		})
	}
}

// Amid the same faults, the store returns to a snapshot once or twice. The judge sees only what the receiver has kept.
func TestAReturnToASnapshotBillsNoSecondTwiceAndLosesNoneThatADiskHas(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.keepsDisks, w.mayDoubt = true, seed/16%2 == 1
			fills, disksReturn, twice := seed%8 == 6, seed%8 == 7, seed%8 == 5
			taken := 10 + w.random.IntN(200)
			stop := taken + 50 + w.random.IntN(200)
			stops := []int{stop, stop + 20 + w.random.IntN(130)}[:map[bool]int{false: 1, true: 2}[twice]]
			troubleAt, refusesAt := map[*relay]int{}, taken+w.random.IntN(2*(stop-taken))
			for _, r := range w.relays {
				troubleAt[r] = taken + 25 + w.random.IntN(stop-taken-25)
			}
			var restore func()
			var takenAt room.Millis
			earlier := map[*relay]disk{}
			w.play([]int{4, 20}[seed/8%2], func(step int) {
				if step == taken {
					w.note("snapshot")
					restore, takenAt = w.snapshot(), w.ms()
				}
				if step == refusesAt {
					w.note("refuses")
					w.receiverBackAt = w.now.Add(time.Duration(stop-step) * tick)
				}
				for _, r := range w.relays {
					_, has := earlier[r]
					isLater := slices.ContainsFunc(w.relays, func(r *relay) bool { return r.disk.beat.At > takenAt }) // as the promises assume
					if step >= troubleAt[r] && step < stop && (fills || disksReturn) && isLater && !has {
						w.note("the disk stays as it is", r.name)
						earlier[r], r.disk.full = r.disk, fills
					}
				}
				if slices.Contains(stops, step) {
					w.note("return")
					w.stopAll(restore)
					for r, d := range earlier {
						r.disk = d
						clear(w.owed)
					}
					w.staggerStarts()
				}
			})
			if err := w.judge(w.receivedStays()); err != nil {
				t.Errorf("seed %d: %v\n%s", seed, err, strings.Join(w.log, " "))
			}
		})
	}
}

// staggerStarts lets the relay with the latest heartbeat start first, or the earliest if there may be doubt. The others start up to 70 s later.
func (w *world) staggerStarts() {
	first := slices.MaxFunc(w.relays, func(a, b *relay) int { return cmp.Compare(a.disk.beat.At, b.disk.beat.At) })
	if w.mayDoubt {
		first = slices.MinFunc(w.relays, func(a, b *relay) int { return cmp.Compare(a.disk.beat.At, b.disk.beat.At) })
	}
	for _, r := range w.relays {
		r.upAt = w.now.Add(w.gap())
	}
	first.upAt, first.healsAt = w.now, w.now
	w.note("starts first", first.name)
}

// receivedStays returns those of the receiver's bills.
func (w *world) receivedStays() (billed []room.Stay, err error) {
	for _, id := range slices.Sorted(maps.Keys(w.received)) {
		billed = append(billed, w.received[id].Events[0].Stays...)
	}
	if w.stored.Attendance.Suspended != nil {
		err = errors.New("a lesson is still suspended")
	}
	return room.InOrder(billed), err
}

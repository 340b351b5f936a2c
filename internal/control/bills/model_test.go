package bills

import (
	"cmp"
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

func (w *world) judge() error {
	const accuracy, leave = 3000, room.Millis(room.LeaveAfter / time.Millisecond)
	billed, err := w.billed()
	second := func(at room.Millis) float64 { return at.Time().Sub(w.start).Seconds() }
	for i, s := range billed {
		w.log = append(w.log, fmt.Sprint("[", s.Member, " ", second(s.From), second(s.Until), s.Estimated, "]"))
		if j := slices.IndexFunc(billed[:i], func(o room.Stay) bool { return o.Member == s.Member && min(o.Until, s.Until) > s.From }); j >= 0 {
			err = fmt.Errorf("%s is billed twice at %v", s.Member, second(s.From))
		}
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
	for member, packets := range w.owed {
		for _, at := range packets {
			near := func(s room.Stay) bool { return s.Member == member && s.From-accuracy <= at && at <= s.Until+accuracy }
			isLong := !slices.ContainsFunc(billed, near) // what clocks and delays might leave over is not billed late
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
			w.play([]int{4, 20}[seed%2])
			if err := w.judge(); err != nil {
				t.Errorf("seed %d: %v\n%s", seed, err, strings.Join(w.log, " "))
			}
		})
	}
}

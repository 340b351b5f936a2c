package report

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestALessonsReportHasNothingOfTheLessonsBesideIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _, c := startRelays(t, nil, nil)
		add := func(id string, e quality.Entry) { e.Room, e.Person.ID = "maths", id; a.Add(e) }
		hold := func(student, unlucky string) quality.Period {
			time.Sleep(100 * time.Millisecond)
			started := time.Now()
			each := func(kind quality.EventType) {
				for _, id := range []string{student, "tutor"} {
					add(id, quality.Entry{Event: &quality.Event{Type: kind}})
				}
			}
			each(quality.Joined)
			for range 3 {
				time.Sleep(quality.SampleEvery)
				add(student, quality.Entry{Sample: &quality.Sample{DurationMS: 2000, Loss: 0.1}})
				add("tutor", quality.Entry{Sample: &quality.Sample{DurationMS: 2000}})
			}
			ended := time.Now()
			time.Sleep(100 * time.Millisecond)
			each(quality.Left)
			add(unlucky, quality.Entry{Event: &quality.Event{Type: quality.Failed}, Unheard: 3 * time.Second})
			return quality.Around(started, ended)
		}
		first, second := hold("ann", "al"), hold("bob", "bea")
		for period, want := range map[quality.Period]string{first: "[al 0 1][ann 6 2][tutor 6 2]", second: "[bea 0 1][bob 6 2][tutor 6 2]"} {
			got := ""
			for _, m := range must(c.LessonReport(t.Context(), room.LessonID{Room: "maths", Started: room.MillisOf(period.Lesson().From)}, period)).Members {
				got += fmt.Sprint([]any{m.ID, m.Totals.Seconds, len(m.Events)})
			}
			if got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		}
	})
}

func TestACopyByVersion05HidesNoTimeInTheWaitingRoom(t *testing.T) {
	began := time.Unix(1_900_000_000, 0).UTC()
	period := quality.Period{From: began, Until: began.Add(20 * time.Second)}
	write := func(step time.Duration, heard map[string]time.Time) []byte {
		m := quality.Member{Person: ann}
		for at := began.Add(step); !at.After(period.Until); at = at.Add(step) {
			m.Samples = append(m.Samples, quality.Sample{Time: at, DurationMS: int(step.Milliseconds()), Relay: "a", Waiting: heard != nil})
		}
		return (&part{Version: formatVersion, Period: period, Members: []quality.Member{m}, Heard: heard}).encode()
	}
	files := map[string][]byte{"own": write(4*time.Second, map[string]time.Time{ann.ID: period.Until}), "copy": write(10*time.Second, nil)}
	members, _ := assemble(files, period, selection{}, Erased{})
	if m := members[0]; m.Totals.Seconds != 20 || !strings.Contains(m.Diagnosis, "were not let in") {
		t.Error(m.Diagnosis)
	}
}

func TestTheReportsOfAdjoiningPeriodsAddUp(t *testing.T) {
	began := time.Unix(1_900_000_000, 0).UTC()
	whole, m := quality.Period{From: began, Until: began.Add(20 * time.Second)}, quality.Member{Person: ann}
	for _, at := range []time.Time{began.Add(10 * time.Second), whole.Until} {
		m.Samples = append(m.Samples, quality.Sample{
			Time: at, DurationMS: 10_000, Relay: "a", Resends: 7, Sent: quality.Sent{Camera: 1001, Audio: 13}, Playback: quality.Playback{Freezes: 1, FrozenMS: 300, ConcealedMS: 99},
		})
	}
	files := map[string][]byte{"a": (&part{Version: formatVersion, Period: whole, Members: []quality.Member{m}}).encode()}
	totalsOf := func(periods ...quality.Period) (sum quality.Totals) {
		for _, period := range periods {
			members, _ := assemble(files, period, selection{period: period}, Erased{})
			some := members[0].Totals
			sum.Seconds, sum.Resends, sum.Sent, sum.Playback = sum.Seconds+some.Seconds, sum.Resends+some.Resends, sum.Sent.Plus(some.Sent), sum.Plus(some.Playback)
		}
		return sum
	}
	for _, seconds := range []int{3, 10, 17} {
		border := began.Add(time.Duration(seconds) * time.Second)
		if got := totalsOf(quality.Period{From: began, Until: border}, quality.Period{From: border, Until: whole.Until}); got != totalsOf(whole) {
			t.Errorf("parted at %d s they have %+v, for %+v", seconds, got, totalsOf(whole))
		}
	}
}

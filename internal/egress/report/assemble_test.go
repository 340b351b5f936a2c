package report

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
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
			for _, m := range must(c.LessonReport(t.Context(), "maths", period)).Members {
				got += fmt.Sprint([]any{m.ID, m.Totals.Seconds, len(m.Events)})
			}
			if got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		}
	})
}

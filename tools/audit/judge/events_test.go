package judge

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

func TestEachLostOrChangedEventFails(t *testing.T) {
	var all []record.Event
	for i, body := range []string{
		`"lesson.started","timestamp":FROM,"data":{"room":"r"}`,
		`"member.joined","timestamp":FROM,"data":{"room":"r","member":"bob"}`,
		`"member.left","data":{"room":"r","member":"bob","stay":{"from":FROM,"until":"2030-01-01T00:01:00Z"}}`,
		`"lesson.ended","data":{"room":"r","started":FROM,"attendance":{"members":[{"id":"bob","stays":[{"from":FROM}]}]}}`,
		`"report.ready","data":{"room":"r","started":FROM}`,
	} {
		e := record.Event{ID: fmt.Sprint(i), At: 2 * time.Second, Body: `{"type":` + strings.ReplaceAll(body, "FROM", `"2030-01-01T00:00:01Z"`) + "}"}
		if err := json.Unmarshal([]byte(e.Body), &e); err != nil {
			t.Fatal(err)
		}
		all = append(all, e)
	}
	var rebuilds []record.Span
	violations := func(events ...record.Event) int {
		return Events(&record.Record{Began: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), EventsDue: true, Events: events, Rebuilds: rebuilds, Sessions: []*record.Session{
			{Person: record.Person{Room: "r", Member: "bob", Since: 1}, Played: []record.Play{{At: 2 * time.Second}}},
		}}).Violations
	}
	if violations(slices.Concat(all, all)...) > 0 {
		t.Error("repeats fail")
	}
	renamed, changed := all[1], all[1]
	renamed.ID, changed.Body = "other", "{}"
	spoilt := [][]record.Event{nil, append(slices.Clone(all), renamed), append(slices.Clone(all), changed)}
	for i := range all {
		spoilt = append(spoilt, slices.Delete(slices.Clone(all), i, i+1))
	}
	for _, rebuilds = range [][]record.Span{nil, {span(30_000, 35_000)}} {
		for i, events := range spoilt {
			if violations(events...) == 0 {
				t.Errorf("case %d passes, with the rebuilds %v", i, rebuilds)
			}
		}
	}
	if rebuilds = []record.Span{span(500, 5000)}; violations(all[:2]...) > 0 {
		t.Error("a lesson that began after the backup must outlast the rebuild")
	}
}

func TestARestoreMayChangeAnEndingOnce(t *testing.T) {
	began := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	// Each letter is a body of one id, and the restore comes at the bar.
	for bodies, want := range map[string]int{"aa|bb": 0, "a|a": 0, "ab|": 1, "|ab": 1, "a|bc": 1, "a|ba": 1} {
		r := &record.Record{Began: began, EventsDue: true}
		for i, body := range bodies {
			if at := time.Duration(i+1) * time.Second; body == '|' {
				r.Rebuilds = []record.Span{{To: at}}
			} else {
				r.Events = append(r.Events, record.Event{ID: "1", At: at, Body: string(body), Type: "lesson.ended", Timestamp: began})
			}
		}
		if got := Events(r).Violations; got != want {
			t.Errorf("%s has %d violations, want %d", bodies, got, want)
		}
	}
}

package main

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/lab/bench"
)

func at(seconds int64) time.Time { return time.Unix(1_900_000_000+seconds, 0) }

func bill(id, member string, from, until int64) delivery {
	attendance := &apiclient.Attendance{Members: []apiclient.MemberAttendance{{ID: member, Stays: []apiclient.Stay{{From: at(from), Until: at(until)}}}}}
	return delivery{ID: id, Event: event{Type: "lesson.ended", Data: apiclient.EventData{Room: "maths", Attendance: attendance}}}
}

func further(d delivery) delivery {
	d.Event.Data.Further = true
	return d
}

func TestEachWrongBillIsNamed(t *testing.T) {
	there := bench.Presence{Room: "maths", Member: "p0", Dialled: at(0), In: at(1), Heard: at(100), Left: at(100), Silence: time.Second}
	never, away := there, there
	never.In, away.Silence = time.Time{}, 20*time.Second
	for _, c := range []struct {
		want   string
		person bench.Presence
		bills  []delivery
	}{
		{"", there, []delivery{bill("a", "p0", 0, 99), bill("a", "p0", 0, 99)}},
		{"", there, []delivery{bill("a", "p0", 0, 50), further(bill("b", "p0", 50, 100))}},
		{"", never, []delivery{bill("a", "p0", 0, 0)}},
		{"", away, []delivery{bill("a", "p0", 0, 40), bill("b", "p0", 60, 100)}},
		{"IDs came with two bodies", there, []delivery{bill("a", "p0", 0, 99), bill("a", "p0", 0, 100)}},
		{"are billed twice for a time", there, []delivery{bill("a", "p0", 0, 100), further(bill("b", "p0", 99, 100))}},
		{"never got in, and are billed", never, []delivery{bill("a", "p0", 0, 4)}},
		{"are billed for time that they were not there", there, []delivery{bill("a", "p0", 0, 104)}},
		{"are billed for time that they were not there", there, []delivery{bill("a", "p0", -4, 100)}},
		{"are not billed for time that they were there", there, []delivery{bill("a", "p0", 0, 96)}},
		{"are not billed for time that they were there", there, nil},
		{"classes are split with no gap", there, []delivery{bill("a", "p0", 0, 50), bill("b", "p0", 50, 100)}},
		{"strangers are billed", never, []delivery{bill("a", "p1", 0, 100)}},
	} {
		var want []string
		if c.want != "" {
			want = []string{c.want}
		}
		if wrong := judge([]bench.Presence{c.person}, c.bills).wrong; !slices.Equal(slices.Collect(maps.Keys(wrong)), want) {
			t.Errorf("found %q, want %q", wrong, want)
		}
	}
}

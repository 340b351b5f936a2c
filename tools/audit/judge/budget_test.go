package judge

import (
	"testing"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// rebuilt leaves bob's first device on a relay that a restore waits for. That device and his next are each resent a whole burst.
func rebuilt() (r *record.Record, left, next *record.Session) {
	burstOnly := record.Value{Budget: record.Budget{Burst: 1000, MaxAgeMS: 400}}
	left = &record.Session{Person: bob, Relay: "old"}
	next = &record.Session{Person: record.Person{Room: "r", Member: "bob", Since: 3100 * ms}, Relay: "new"}
	for i, session := range []*record.Session{left, next} {
		stream(&record.Session{}, session, uint32(i), record.Audio, span(4000, 8000))
		resend(session, 20, 10*ms)
	}
	return &record.Record{
		Sessions: []*record.Session{left, next},
		Awaited:  []record.Spell{{Node: "old", Span: span(2000, 9000)}},
		Writes: []record.Write{
			{Room: "r", Key: record.BudgetKey, Value: burstOnly, Began: 1 * ms, Acked: 2 * ms},
			{Room: "r", Key: record.BudgetKey, Began: 1990 * ms, GivenUp: true},
			{Room: "r", Key: record.BudgetKey, Value: burstOnly, Began: 2100 * ms, Acked: 3000 * ms},
		},
	}, left, next
}

func TestOnlyADeviceThatAPendingRestoreLeftBehindHasItsOwnBucket(t *testing.T) {
	cases := map[string]struct {
		violations int
		change     func(r *record.Record, left, next *record.Session)
	}{
		"a burst for each":                  {0, func(*record.Record, *record.Session, *record.Session) {}},
		"more for the device that was left": {1, func(_ *record.Record, left, _ *record.Session) { resend(left, 30, 10*ms) }},
		"more for the next device":          {1, func(_ *record.Record, _, next *record.Session) { resend(next, 30, 10*ms) }},
		"a restore that was acknowledged":   {1, func(r *record.Record, _, _ *record.Session) { r.Outdated, r.Awaited = r.Awaited, nil }},
		"a restore that awaits another":     {1, func(r *record.Record, _, _ *record.Session) { r.Awaited[0].Node = "third" }},
		"a relay that had time to notice":   {1, func(r *record.Record, _, _ *record.Session) { r.Awaited[0].To = 5000 * ms }},
		"two devices since the rebuild":     {1, func(_ *record.Record, left, _ *record.Session) { left.Since = 3050 * ms }},
		"a later change that was acknowledged": {1, func(r *record.Record, _, _ *record.Session) {
			r.Writes = append(r.Writes, record.Write{Room: "r", Key: record.BudgetKey, Value: r.Writes[0].Value, Began: 5000 * ms, Acked: 5100 * ms})
		}},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			r, left, next := rebuilt()
			c.change(r, left, next)
			judged := &trial{Record: r}
			judged.indexWrites()
			if check := judged.budget(); check.Violations != c.violations || check.Checked < 2 {
				t.Errorf("%d violations in %d resends, want %d: %v", check.Violations, check.Checked, c.violations, check.Examples)
			}
		})
	}
}

package room

import (
	"slices"
	"time"
)

// EndStoppedLesson comes before the owner stores some clients. It ends a lesson from before the cluster resumed, if none of its own clients is back.
// The store may be a snapshot, and that lesson billed already. Newcomers would then be billed under its ID, which passes for a repeat.
func (r *Room) EndStoppedLesson(before Room, p Presence, joining []string, resumed time.Time) {
	a := &r.Attendance
	wentOn := slices.ContainsFunc(a.Stays, func(s Stay) bool {
		heardSince := (!s.Estimated || s.EndHeard) && s.Until.add(accuracy) >= MillisOf(resumed)
		return heardSince || max(s.From, s.Opened) >= MillisOf(resumed)
	})
	isBack := func(client string) bool {
		return slices.Contains(before.Clients, client) || before.Devices[memberOf(client)].Client == client
	}
	if a.Started == 0 || wentOn || len(p.Hearing.Spans) > 0 || slices.ContainsFunc(slices.Concat(p.Clients, joining), isBack) {
		return
	}
	for i, s := range a.Stays {
		a.Stays[i] = r.closedByEstimate(s, MillisOf(resumed))
	}
	r.settleAll()
}

package room

import (
	"slices"
	"time"
)

// EndStoppedLesson comes before an owner stores some clients. It ends a lesson that is older than that node, if the node has heard nothing of it and none of its own clients is back.
// The store may be a snapshot, and that lesson billed already. Newcomers would then be billed under its ID, which passes for a repeat.
func (r *Room) EndStoppedLesson(before Room, p Presence, joining []string, nodeStarted, at time.Time) {
	a, since := &r.Attendance, MillisOf(nodeStarted)
	isBack := func(client string) bool {
		return slices.Contains(before.Clients, client) || before.Devices[memberOf(client)].Client == client
	}
	if a.Started == 0 || a.Started >= since || len(p.Hearing.Spans) > 0 || slices.ContainsFunc(slices.Concat(p.Clients, joining), isBack) {
		return
	}
	stays := r.closed(func(Stay) bool { return true }, at)
	if !slices.ContainsFunc(stays, func(s Stay) bool { return max(s.Until, s.Opened) >= since }) && !slices.ContainsFunc(a.Stays, func(s Stay) bool { return s.Opened >= since }) {
		a.Stays = stays
		r.settleAll()
	}
}

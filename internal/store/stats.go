package store

import (
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/store/compat"
)

type counters struct {
	hedges, conflicts, unavailable, resets, unreadable, writes, writtenBytes atomic.Uint64
}

// Stats counts what has happened since Open, and describes the embedded member.
type Stats struct {
	Hedges      uint64 // calls sent again because a member refused or was slow
	Conflicts   uint64 // writes planned again because another got in first
	Unavailable uint64 // calls that gave up
	WatchResets uint64 // full reads made by watches
	Unreadable  uint64 // records that a list or a watch passed over

	Writes, WrittenBytes uint64 // transactions that asked to write a room, and their size

	Latency time.Duration // the mean of the latest answers

	ClusterVersion compat.Version

	Embedded          bool
	CaughtUp, Leading bool
	HasLeader         bool
	Bytes, QuotaBytes int64
	Restarts          uint64 // of its process
	PID               int    // zero while it has no process
}

// Stats asks no other node.
func (s *Store) Stats() Stats {
	stats := Stats{
		Hedges:      s.counters.hedges.Load(),
		Conflicts:   s.counters.conflicts.Load(),
		Unavailable: s.counters.unavailable.Load(),
		WatchResets: s.counters.resets.Load(),
		Unreadable:  s.counters.unreadable.Load(),

		Writes: s.counters.writes.Load(), WrittenBytes: s.counters.writtenBytes.Load(),

		Latency: time.Duration(s.latency.Load()),

		ClusterVersion: s.Version(),
	}
	if s.member != nil {
		state := s.member.State()
		stats.Embedded, stats.CaughtUp = true, state.Waiting == "" && !state.Lagging
		stats.Leading, stats.HasLeader = state.Leading, state.HasLeader
		stats.Bytes, stats.QuotaBytes = state.Bytes, s.quotaBytes
		stats.Restarts, stats.PID = state.Restarts, state.PID
	}
	return stats
}

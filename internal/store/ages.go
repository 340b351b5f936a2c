package store

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/platform/hostclock"
	"github.com/brightbay/brightrelay/internal/store/layout"
)

// A wall clock can be set to any time, so it never shows alone that a record is old enough to delete.
// The nodes also add up, on their monotonic clocks, how long the store has run since the record was written.

// agreedWithin is how far the stored time of day may be off before any node replaces it.
const agreedWithin = 2 * time.Minute

// ages is the record under layout.Ages.
type ages struct {
	// Marks are in order, the oldest first.
	Marks []ageMark `json:"marks"`
	// Agreed is the last time of day that two nodes' clocks both showed.
	Agreed time.Time `json:"agreed,omitzero"`
	// Written is the writer's machine's, at the write.
	Written hostclock.Uptime `json:"written,omitzero"`
}

// ageMark says that a revision was at least so old when the record was written.
type ageMark struct {
	Revision int64         `json:"r"`
	Age      time.Duration `json:"ns"`
	// Made is the time of day at age zero, in Unix seconds, plus each later stop whose length is known. Earlier releases leave it out.
	Made int64 `json:"t,omitempty"`
}

// seenAges is the record of some revision, and a time after its write.
type seenAges struct {
	ages
	revision int64
	at       time.Time
}

// advanced adds the time that has passed, and a mark for the present revision.
// It drops each mark whose loss costs under a tenth of an age, so a few hundred span years.
func advanced(marks []ageMark, passed time.Duration, revision int64) []ageMark {
	var kept []ageMark
	for i, m := range marks {
		m.Age += passed
		spare := len(kept) > 0 && i+1 < len(marks) && kept[len(kept)-1].Age-(marks[i+1].Age+passed) < m.Age/10
		if !spare && m.Revision <= revision {
			kept = append(kept, m)
		}
	}
	return append(kept, ageMark{Revision: revision})
}

// noteStop takes the writer's uptime, of which so much has passed in running since the last write.
// Within one boot the rest was a stop. That ages no record, but the time of day has really gained it.
func (a *ages) noteStop(now hostclock.Uptime, ran time.Duration) {
	stopped := max(0, now.Since(a.Written)-ran)
	for i, m := range a.Marks {
		if m.Made != 0 {
			a.Marks[i].Made += int64(stopped / time.Second)
		}
	}
	a.Written = now
}

func (a ages) of(revision int64) time.Duration {
	if i := slices.IndexFunc(a.Marks, func(m ageMark) bool { return m.Revision >= revision }); i >= 0 {
		return a.Marks[i].Age
	}
	return 0
}

// AgeOf is the least time that has passed since a revision, as of this node's last KeepTime.
func (s *Store) AgeOf(revision int64) time.Duration {
	if seen := s.ages.Load(); seen != nil {
		return seen.of(revision)
	}
	return 0
}

// ProvenTime is the time of day, less all that it has gained on the store's running time within a span of that.
// So it follows neither a clock that is set forward nor a machine that was off, which look alike, until the span has passed. It is 1970 before KeepTime.
func (s *Store) ProvenTime(span time.Duration) time.Time {
	seen := s.ages.Load()
	if seen == nil {
		return time.Unix(0, 0)
	}
	proven := s.now()
	for _, m := range slices.Backward(seen.Marks) {
		if by := time.Unix(m.Made, 0).Add(m.Age + time.Since(seen.at)); m.Made != 0 && by.Before(proven) {
			proven = by
		}
		if m.Age > span {
			break
		}
	}
	return proven
}

// KeepTime ages all records by the time since this node's last call, unless another node has done so meanwhile.
// Agreed is the time of day if another node confirms it, and otherwise zero.
func (s *Store) KeepTime(ctx context.Context, agreed time.Time) error {
	before, now := s.ages.Load(), seenAges{}
	written, err := s.swap(ctx, []string{layout.Ages}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		now = seenAges{ages: s.decodeAges(current[0]), revision: current[0].GetModRevision()}
		var passed time.Duration
		if before != nil && before.revision == now.revision {
			passed = time.Since(before.at)
		} else if current[0] != nil && (agreed.IsZero() || agreed.Sub(now.Agreed).Abs() < agreedWithin) {
			return nil, nil
		}
		now.noteStop(hostclock.Up(), passed)
		if now.Marks = advanced(now.Marks, passed, s.latest.Load()); !agreed.IsZero() {
			now.Agreed = agreed.UTC()
		}
		now.Marks[len(now.Marks)-1].Made = s.now().Unix()
		value, err := json.Marshal(now.ages)
		return []*pb.RequestOp{putOp(layout.Ages, value)}, err
	})
	if err == nil {
		now.revision, now.at = max(now.revision, written), time.Now()
		s.ages.Store(&now)
	}
	return err
}

// AgreedTime returns a time of day that has passed by the clocks of two nodes, or zero.
func (s *Store) AgreedTime(ctx context.Context) (time.Time, error) {
	found, _, err := readKeys(ctx, []string{layout.Ages}, s.transact)
	if err != nil {
		return time.Time{}, err
	}
	return s.decodeAges(found[0]).Agreed, nil
}

// decodeAges begins anew if the record is missing or cannot be read, which only puts deletions off.
func (s *Store) decodeAges(kv *mvccpb.KeyValue) ages { return decodeOrZero[ages](kv, s.noteUnreadable) }

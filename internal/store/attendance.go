package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func pagesOf(id string) string { return layout.Attendance + id + "/" }

func pageKey(id string, number int) string { return fmt.Sprintf("%s%08d", pagesOf(id), number) }

func pageOp(id string, number int, page room.Page) *pb.RequestOp {
	value, _ := json.Marshal(page) // it has only plain fields
	return putOp(pageKey(id, number), value)
}

func dropPagesOp(id string, from int) *pb.RequestOp {
	return deleteRangeOp(pageKey(id, from), string(prefixEnd(pagesOf(id))))
}

// track adds attendance and events to a change, and returns the writes for what no longer fits the record. Nearly always there are none.
func (s *Store) track(before, after *room.Room) (writes []*pb.RequestOp) {
	a := &after.Attendance
	after.Track(before, s.now())
	writes = s.trackTake(before, after)
	after.Outbox.On, a.Named = after.Outbox.On && a.Started != 0, a.Named && a.Started != 0
	after.Outbox.LessonReports = after.Outbox.LessonReports && after.Outbox.On
	if a.Pages < before.Attendance.Pages {
		writes = append(writes, dropPagesOp(after.ID, a.Pages))
	}
	for i, page := range a.NewPages {
		writes = append(writes, pageOp(after.ID, a.Pages-len(a.NewPages)+i, page))
	}
	for number, page := range a.Mended {
		writes = append(writes, pageOp(after.ID, number, page))
	}
	writes = append(writes, batchOps(after.Outbox.Restored)...)
	writes = append(writes, s.remainsOps(before, a.Remains)...)
	a.NewPages, a.Mended, a.Remains, after.Outbox.Restored = nil, nil, nil, room.Batch{}
	return append(writes, batchOps(after.Spill(before, s.delivered))...)
}

// trackDeletion ends the lesson of a record that is about to go, and keeps its events.
func (s *Store) trackDeletion(ctx context.Context, r room.Room) ([]*pb.RequestOp, error) {
	gone := r.Clone()
	failed := s.consult(ctx, &gone, &r)
	gone.Delete()
	writes := s.track(&r, &gone)
	if gone.Attendance.Pages > 0 { // etcd refuses to put and delete one key at once
		writes = slices.DeleteFunc(writes, func(op *pb.RequestOp) bool {
			return strings.HasPrefix(string(op.GetRequestPut().GetKey()), pagesOf(r.ID))
		})
		writes = append(writes, dropPagesOp(r.ID, 0))
	}
	return writes, failed()
}

// Enough says whether a reader can do without a room's earlier pages. It gets those that are read, and the latest end of a stay in the others.
type Enough func(read []room.Page, rest room.Millis) bool

// Since is Enough for all the stays that lasted until a time. For zero it is nil, which reads all.
func Since(at room.Millis) Enough {
	if at <= 0 {
		return nil
	}
	return func(_ []room.Page, rest room.Millis) bool { return rest < at }
}

// EarlierStays returns the last of the stays that have left a room's record.
// It gives ErrNotFound if the room has been deleted since it was read.
func (s *Store) EarlierStays(ctx context.Context, r room.Room, enough Enough) ([]room.Stay, error) {
	pages, err := s.reader().pages(ctx, r, enough, 0)
	if errors.Is(err, ErrUnreadable) {
		if now, err := s.Get(ctx, r.ID); err != nil {
			return nil, err
		} else if !now.IsSame(r) || now.Attendance.Pages < r.Attendance.Pages {
			return nil, ErrNotFound
		}
	}
	return room.StaysIn(pages), err
}

// Lesson returns one as it is stored, so an open stay's Until may be long past. It gives ErrNotFound if there is none, or its room has been deleted.
func (s *Store) Lesson(ctx context.Context, id room.LessonID) (room.Lesson, error) {
	_, lessons, err := s.lessonsSince(ctx, id.Room, id.Started)
	if i := slices.IndexFunc(lessons, func(l room.Lesson) bool { return l.ID == id }); i >= 0 {
		return lessons[i], nil
	}
	return room.Lesson{}, cmp.Or(err, ErrNotFound)
}

func (s *Store) lessonsSince(ctx context.Context, id string, since room.Millis) (room.Room, []room.Lesson, error) {
	r, err := s.Get(ctx, id)
	if err != nil {
		return r, nil, err
	}
	earlier, err := s.EarlierStays(ctx, r, Since(since))
	if err != nil {
		return r, nil, err
	}
	return r, room.LessonsOf(id, append(earlier, r.Attendance.Stays...)), nil
}

// pages returns a room's last pages of attendance. With ErrUnreadable, it returns the sound ones.
// A revision of zero is the present.
func (from reader) pages(ctx context.Context, r room.Room, enough Enough, revision int64) (pages []room.Page, _ error) {
	// A page has a lesson of two people or of hundreds, so each read's size sets the next one's step. A backup makes
	// RoomsAtOnce reads side by side, and each must end within CallTimeout on a slow machine too.
	const longestStep, readBytes = 500, 256 << 10
	first, step := r.Attendance.Pages, 16
	if enough != nil {
		step = 1
	}
	for rest := r.Attendance.Paged; first > 0 && (enough == nil || rest == 0 || !enough(pages, rest)); {
		end := first
		first = max(0, end-step)
		found, err := from.read(ctx, &pb.RangeRequest{Key: []byte(pageKey(r.ID, first)), RangeEnd: []byte(pageKey(r.ID, end)), Revision: revision})
		if err != nil {
			return nil, err
		}
		revision = cmp.Or(revision, found.GetHeader().GetRevision())
		step = min(1+step*readBytes/int(1+keyPage{RangeResponse: found}.bytes()), longestStep)
		if enough != nil {
			step = min(step, 4*(end-first))
		}
		sound, _ := decodeAll(found.Kvs, decodeJSON[room.Page], from.note)
		if pages, rest = append(sound, pages...), 0; len(sound) == end-first {
			rest = sound[0].Before
		}
	}
	if len(pages) != r.Attendance.Pages-first {
		return pages, fmt.Errorf("%w: some of %s is damaged or missing", ErrUnreadable, pagesOf(r.ID))
	}
	return pages, nil
}

// AddPart is room.AddPart. It does nothing unless the stored room is the one that was backed up, or was restored from it.
func (s *Store) AddPart(ctx context.Context, part room.Room, isOwn bool) error {
	_, err := s.Update(ctx, part.ID, func(r *room.Room) error {
		if r.Closed || !r.Created.Equal(part.Created) {
			return nil
		}
		return r.AddPart(part, isOwn, func() ([]room.Page, error) { return s.reader().pages(ctx, *r, nil, 0) })
	})
	return err
}

package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
	"github.com/brightbay/brightrelay/internal/store/room"
)

var errStuck = errors.New("it is locked")

// holding applies a job by noting its room, and fails in those that are stuck.
type holding struct {
	Holding
	registry *archivetest.Registry
	applied  string
	stuck    map[string]bool
}

func newHolding(t *testing.T, page int, stuck ...string) *holding {
	h := &holding{registry: &archivetest.Registry{}, stuck: map[string]bool{}}
	h.registry.SetPage(page)
	for _, id := range stuck {
		h.stuck[id] = true
	}
	h.Holding = Holding{Registry: h.registry, Holder: room.Holder{ID: "h", Kind: room.RecordingsArchive}, Place: must(Open(t.TempDir())), Notes: RecordingNotes}
	h.Apply = func(_ context.Context, _ Archive, j room.Job) error {
		if h.applied += j.Room; h.stuck[j.Room] {
			return errStuck
		}
		return nil
	}
	must(h.Register(t.Context()))
	return h
}

func (h *holding) add(rooms string) {
	for id := range strings.SplitSeq(rooms, "") {
		h.registry.Add(room.Job{Room: id, Reports: id == "r"}, time.UnixMilli(0))
	}
}

func (h *holding) owed() (rooms string) {
	for _, j := range h.registry.Jobs() {
		if len(h.registry.Waiting(j)) > 0 {
			rooms += j.Room
		}
	}
	return rooms
}

func TestAJobThatFailsHoldsUpNoOther(t *testing.T) {
	h := newHolding(t, 2, "b")
	h.add("abrcde")
	_, err := h.CatchUp(t.Context())
	if listed := h.registry.Holders()[0]; !errors.Is(err, errStuck) || h.applied != "abcde" || h.owed() != "b" || listed.Cursor != 1 || listed.Failure != "it is locked" {
		t.Errorf("it applied %q with %v, and is %+v", h.applied, err, listed)
	}
	h.add("f")
	clear(h.stuck)
	if must(h.CatchUp(t.Context())); h.applied != "abcdefb" || !reflect.DeepEqual(h.registry.Holders()[0], room.Holder{ID: "h", Kind: room.RecordingsArchive, Cursor: 7}) {
		t.Errorf("it applied %q, and is %+v", h.applied, h.registry.Holders())
	}
}

func TestOnlyStuckJobsStayOwedHoweverManyThereAre(t *testing.T) {
	for seed := range uint64(10) {
		random, h := rand.New(rand.NewPCG(seed, 0)), newHolding(t, 1+int(seed%5))
		for i := range 40 {
			h.stuck[fmt.Sprint(i, " ")] = random.IntN(3) > 0
			h.registry.Add(room.Job{Room: fmt.Sprint(i, " ")}, time.UnixMilli(int64(3*i+random.IntN(3))))
		}
		for range 6 {
			var stuck string
			for _, j := range h.registry.Jobs() {
				if h.stuck[j.Room] {
					stuck += j.Room
				}
			}
			for rounds := 0; h.owed() != stuck; rounds++ {
				if _, _ = h.CatchUp(t.Context()); rounds > 2 || len(h.owed()) < len(stuck) || h.registry.Holders()[0].Progress().Validate() != nil {
					t.Fatalf("seed %d: %q are stuck, and %q owed by %+v", seed, stuck, h.owed(), h.registry.Holders())
				}
			}
			for _, j := range h.registry.Jobs() {
				h.stuck[j.Room] = h.stuck[j.Room] && random.IntN(2) == 0
			}
		}
	}
}

func TestANewJobComesBeforeSlowFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolding(t, 0, "a", "b", "c", "d")
		h.add("abcd")
		_, _ = h.CatchUp(t.Context())
		apply, first := h.Apply, true
		h.applied, h.Apply = "", func(ctx context.Context, a Archive, j room.Job) error {
			if time.Sleep(10 * time.Second); first {
				h.add("e")
				first = false
			}
			return apply(ctx, a, j)
		}
		if _, _ = h.CatchUp(t.Context()); len(h.applied) != 5 || h.applied[1] != 'e' || h.owed() != "abcd" {
			t.Errorf("it applied %q, and owes %q", h.applied, h.owed())
		}
	})
}

func TestAnArchiveThatIsPutBackBehindAStuckJobAppliesTheLaterOnesAgain(t *testing.T) {
	h := newHolding(t, 0, "b")
	h.add("abc")
	_, _ = h.CatchUp(t.Context())
	must(h.Place.Remove(t.Context(), RecordingNotes.cursorFolder()+seenMark+"3"))
	if _, _ = h.CatchUp(t.Context()); h.applied != "abcbc" || h.owed() != "b" {
		t.Errorf("it applied %q, and owes %q", h.applied, h.owed())
	}
}

// earlierNode is one of release 0.7, which refuses the fields that it does not know.
type earlierNode struct{ *archivetest.Registry }

func (n earlierNode) Work(ctx context.Context, h room.Holder) (room.Work, error) {
	work, err := n.Registry.Work(ctx, h)
	work.Owed = nil
	return work, err
}

func (n earlierNode) Confirm(ctx context.Context, id string, p room.Progress) error {
	if p.Seen+p.Turn != 0 || p.Failed != nil {
		return errors.New("no such field")
	}
	return n.Registry.Confirm(ctx, id, p)
}

func TestAnEarlierNodeIsToldOnlyTheCursor(t *testing.T) {
	h := newHolding(t, 0, "b")
	h.Registry = earlierNode{h.registry}
	h.add("abc")
	if _, err := h.CatchUp(t.Context()); !errors.Is(err, errStuck) || !strings.HasPrefix(h.applied, "abc") || h.owed() != "bc" || h.registry.Holders()[0].Failure == "" {
		t.Errorf("it applied %q with %v, and is %+v", h.applied, err, h.registry.Holders())
	}
}

func TestOnlyAPlaceThatHasMissedDroppedJobsIsBehind(t *testing.T) {
	h, behind := newHolding(t, 0), 0
	h.Behind = func(context.Context, room.JobNumber) error { behind++; return nil }
	h.add("ab")
	must(h.CatchUp(t.Context()))
	first := h.registry.Jobs()[:1]
	h.registry.DropJobs()
	h.registry.Restore(first)
	if must(h.CatchUp(t.Context())); behind > 0 || h.owed() != "" {
		t.Errorf("after a restore it was behind %d times, and owes %q", behind, h.owed())
	}
	h.add("c")
	h.registry.DropJobs()
	if must(h.CatchUp(t.Context())); behind != 1 {
		t.Errorf("after missing a job it was behind %d times", behind)
	}
}

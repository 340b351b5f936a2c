package bench

import (
	"maps"
	"slices"
	"sync"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/media"
)

// record is what the API has acknowledged of a room. Any goroutine may use it.
type record struct {
	changing sync.Mutex // held by a change of budget, so that they have an order

	mu      sync.Mutex
	members map[string]bool
	budget  media.Budget
	begun   int // changes
	pending int
	promise report.Promise
}

func (r *record) created(room api.Room) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.members, r.budget = membersOf(room), budgetOf(room.Budget)
	r.promise.Exercised = true
}

func membersOf(room api.Room) map[string]bool {
	members := map[string]bool{}
	for _, m := range room.Members {
		members[m.ID] = true
	}
	return members
}

// beginChange suspends the reading back until the acknowledgement. It returns the budget in force.
func (r *record) beginChange() media.Budget {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.begun++
	r.pending++
	return r.budget
}

func (r *record) budgetAcknowledged(name string, wanted, answered media.Budget) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.budget = wanted
	r.pending--
	if r.promise.Checked++; answered != wanted {
		r.promise.Violate("room %s: the API answered with the budget %+v, not %+v", name, answered, wanted)
	}
}

func (r *record) removalAcknowledged(member string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.members, member)
	r.pending--
}

// state counts the changes so far, and says whether all are acknowledged.
func (r *record) state() (changes int, settled bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.begun, r.pending == 0
}

// verify reads the room, and compares it with what was acknowledged before the
// read began. A node that does not answer breaks no promise; a wrong answer does.
func (r *record) verify(name string, read func() (api.Room, error)) {
	before, settled := r.state()
	if !settled {
		return
	}
	room, err := read()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.begun != before || err != nil && api.CodeOf(err) != api.CodeNotFound {
		return
	}
	switch r.promise.Checked++; {
	case err != nil:
		r.promise.Violate("room %s is gone", name)
	case !maps.Equal(membersOf(room), r.members):
		r.promise.Violate("room %s has the members %v, not %v",
			name, slices.Sorted(maps.Keys(membersOf(room))), slices.Sorted(maps.Keys(r.members)))
	case budgetOf(room.Budget) != r.budget:
		r.promise.Violate("room %s has the budget %+v, not %+v", name, budgetOf(room.Budget), r.budget)
	}
}

func (r *record) returnAttempted(who string, gotIn bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.promise.Checked++; gotIn {
		r.promise.Violate("%s came back on an old token after being removed", who)
	}
}

func (r *record) findings() report.Promise {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.promise
}

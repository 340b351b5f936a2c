package control

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

const (
	// callTimeout is above the longest that a node takes to answer.
	callTimeout = 7 * time.Second
	// roomsAtOnce are shared by all callers, so that their calls collide.
	roomsAtOnce = 3
	// A room is put aside after this many calls, or unanswered ones, since each of
	// those doubles the checker's work. It is still read now and then.
	callsPerRoom, unknownsPerRoom = 200, 6
)

// workload makes random calls and records them by room.
type workload struct {
	target *target
	prefix string
	began  time.Time

	mu       sync.Mutex
	rooms    []*roomHistory
	active   [roomsAtOnce]*roomHistory
	values   int
	outcomes map[outcome]int
	odd      []error // answers that no call should get
}

type roomHistory struct {
	id              string
	operations      []porcupine.Operation
	calls, unknowns int
}

func newWorkload(target *target) *workload {
	return &workload{target: target, prefix: fmt.Sprintf("history-%x-", rand.Uint32()), began: time.Now(), outcomes: map[outcome]int{}}
}

// run is one caller. It gives up on some calls early, as an application's timeout would.
func (w *workload) run(ctx context.Context, random *rand.Rand) {
	for wait.Sleep(ctx, time.Duration(random.IntN(20))*time.Millisecond) {
		room, in := w.next(random)
		timeout := callTimeout
		if random.IntN(2) == 0 {
			timeout = 300 * time.Millisecond
		}
		call, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		_ = w.call(call, w.target.nodes[random.IntN(len(w.target.nodes))], room, in) // it is recorded
		cancel()
	}
}

func (w *workload) next(random *rand.Rand) (*roomHistory, input) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.rooms) > 0 && random.IntN(10) == 0 {
		return w.rooms[random.IntN(len(w.rooms))], input{verb: getRoom}
	}
	room := &w.active[random.IntN(roomsAtOnce)]
	if *room == nil || (*room).calls >= callsPerRoom || (*room).unknowns >= unknownsPerRoom {
		*room = &roomHistory{id: w.prefix + strconv.Itoa(len(w.rooms))}
		w.rooms = append(w.rooms, *room)
	}
	(*room).calls++
	w.values++
	verbs := []verb{
		getRoom, getRoom, getRoom, getRoom, getRoom, getRoom, putMember, putMember, putMember,
		removeMember, removeMember, setBudget, setBudget, putRoom, putRoom, deleteRoom,
	}
	return *room, input{verbs[random.IntN(len(verbs))], random.IntN(seats), w.values}
}

// call makes and records one call, and returns its error.
func (w *workload) call(ctx context.Context, node *api.Client, room *roomHistory, in input) error {
	began := time.Since(w.began)
	read, err := send(ctx, node, room.id, in)
	ended := time.Since(w.began)
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
		return err // never sent
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	out := output{outcome: unknown}
	switch api.CodeOf(err) {
	case "":
		if err == nil {
			out = output{succeeded, read}
		}
	case api.CodeNotFound:
		out.outcome = notFound
	case api.CodePending:
		out.outcome = pending
	case api.CodeUnavailable:
	default:
		w.odd = append(w.odd, fmt.Errorf("%s, %v: %w", room.id, in, err))
	}
	w.outcomes[out.outcome]++
	if out.outcome == unknown {
		if in.verb == getRoom {
			return err
		}
		room.unknowns++
	}
	room.operations = append(room.operations, operation(in, out, int64(began), int64(ended)))
	return err
}

func operation(in input, out output, began, ended int64) porcupine.Operation {
	if out.outcome == unknown {
		ended = math.MaxInt64
	}
	return porcupine.Operation{Input: in, Output: out, Call: began, Return: ended}
}

func send(ctx context.Context, node *api.Client, id string, in input) (read state, err error) {
	member := api.Member{ID: "m" + strconv.Itoa(in.seat), Name: strconv.Itoa(in.value)}
	budget := api.BudgetChange{BurstBytes: &in.value}
	switch in.verb {
	case putRoom:
		_, err = node.PutRoom(ctx, id, api.RoomChange{Members: []api.Member{member}, Budget: budget})
	case deleteRoom:
		err = node.DeleteRoom(ctx, id)
	case putMember:
		_, err = node.PutMember(ctx, id, member)
	case removeMember:
		err = node.RemoveMember(ctx, id, member.ID)
	case setBudget:
		_, err = node.SetBudget(ctx, id, budget)
	case getRoom:
		var room api.Room
		room, err = node.Room(ctx, id)
		read = state{exists: true, burst: room.Budget.BurstBytes}
		for _, m := range room.Members {
			read.names[m.ID[1]-'0'], _ = strconv.Atoi(m.Name)
		}
	}
	return read, err
}

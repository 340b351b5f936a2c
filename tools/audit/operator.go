package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/peer"
	"github.com/brightbay/brightrelay/tools/audit/record"
	"github.com/brightbay/brightrelay/tools/audit/script"
)

const (
	fullRoom = 8
	// longestDial is over what a client gives one. A relay cannot tell the younger of two devices that began closer together.
	longestDial = 5 * time.Second
)

// operations are the words that act on each lesson. They run beside the script, for as long as their changes take.
var operations = map[string][]func(*school, *lesson, *rand.Rand){
	"chg":    {(*school).remove, (*school).cutBudget},
	"remove": {(*school).remove},
	"budget": {(*school).drawBudget},
	"remake": {(*school).remake},
	"join":   {(*school).join},
	"rejoin": {(*school).rejoin},
	"leave":  {(*school).leave},
}

// operate starts a step's operations, each after a wait that is drawn from the step's time.
func (s *school) operate(step script.Step, random *rand.Rand) {
	for _, l := range s.lessons {
		for _, operation := range operations[step.Word()] {
			wait, own := step.Seconds(random), fork(random)
			s.begin(func() {
				sleep(s.ctx, wait)
				operation(s, l, own)
			})
		}
	}
}

// begin runs an operation, which the round waits for.
func (s *school) begin(operation func()) {
	s.unfinished.Add(1)
	s.work.Go(func() {
		defer s.unfinished.Add(-1)
		operation()
	})
}

// hold keeps the room from being made again, and from other changes under the same lock.
func (l *lesson) hold(lock *sync.Mutex) (release func()) {
	l.making.RLock()
	lock.Lock()
	return func() {
		lock.Unlock()
		l.making.RUnlock()
	}
}

// remove takes out the last member, but seldom one of a pair. Their id may come back, and their token must not.
func (s *school) remove(l *lesson, random *rand.Rand) {
	defer l.hold(&l.membership)()
	seats := l.present()
	if len(seats) < 2 || len(seats) == 2 && random.IntN(3) > 0 {
		return
	}
	last := seats[len(seats)-1]
	s.dismiss(l, last)
	if !s.change(l, last.Member, record.Value{}) {
		return
	}
	s.keepReplaying(last)
	if random.IntN(2) == 0 {
		sleep(s.ctx, between(random, 0, 1000))
		s.change(l, last.Member, numberedName(random.Int()))
	}
}

func (s *school) cutBudget(l *lesson, random *rand.Rand) {
	defer l.hold(&l.budgeting)()
	s.change(l, record.BudgetKey, tightBudget(random))
}

func (s *school) drawBudget(l *lesson, random *rand.Rand) {
	defer l.hold(&l.budgeting)()
	s.change(l, record.BudgetKey, pick(random, tightBudget(random), record.Value{Budget: record.DefaultBudget}))
}

// join adds someone, unless the lesson has already grown.
func (s *school) join(l *lesson, random *rand.Rand) {
	defer l.hold(&l.membership)()
	if len(members(l.held())) == fullRoom || len(l.present()) > l.size {
		return
	}
	if member := l.nextMember(); s.change(l, member, numberedName(random.Int())) {
		s.enter(l, member, peer.Habits{}, random)
	}
}

// rejoin has the first member join from a second device, and leave the first as it is.
func (s *school) rejoin(l *lesson, random *rand.Rand) {
	defer l.hold(&l.membership)()
	seats := l.present()
	if len(seats) == 0 || random.IntN(2) != 0 {
		return
	}
	first := seats[0]
	s.dismiss(l, first)
	if s.api.recorder.Now()-first.Since <= longestDial {
		s.race(l, first, random)
	}
	s.enter(l, first.Member, peer.Habits{}, random)
}

// race starts a device so soon after another that either may stay. So neither is timed, and it waits until a third can be told from both.
func (s *school) race(l *lesson, older *seat, random *rand.Rand) {
	if younger := s.enter(l, older.Member, peer.Habits{}, random); younger != nil {
		s.dismiss(l, younger)
		s.api.recorder.Edit(func(r *record.Record) { r.Races = append(r.Races, [2]record.Person{older.Person, younger.Person}) })
		sleep(s.ctx, longestDial)
	}
}

func (s *school) leave(l *lesson, random *rand.Rand) {
	if seats := l.present(); len(seats) > 2 && random.IntN(2) == 0 {
		s.dismiss(l, seats[1])
		seats[1].leave()
	}
}

// remake deletes two rooms in three in mid-call, and makes each again under the same ids, for new clients.
func (s *school) remake(l *lesson, random *rand.Rand) {
	if random.IntN(3) == 0 {
		return
	}
	l.making.Lock()
	defer l.making.Unlock()
	former, values := s.abolish(l, random), l.firstValues(random)
	if s.api.create(s.ctx, l.room, values, l.held()) {
		s.reopen(l, values, former, random)
	}
}

// abolish deletes a lesson's room, and returns who was in it. Half of the time it does not wait out a `pending`,
// so that whatever makes the room again must do so.
func (s *school) abolish(l *lesson, random *rand.Rand) []*seat {
	former := l.present()
	s.dismiss(l, former...)
	s.api.delete(s.ctx, l.room, l.held(), random.IntN(2) == 0)
	return former
}

func (s *school) reopen(l *lesson, values map[string]record.Value, former []*seat, random *rand.Rand) {
	if len(former) > 0 {
		s.keepReplaying(pick(random, former...))
	}
	s.gather(l, values, random)
}

// restore deletes half of the rooms in mid-call, and restores them from the round's backup.
func (s *school) restore(random *rand.Rand) {
	defer s.holdAll()()
	var lessons []*lesson
	for _, place := range random.Perm(len(s.lessons))[:(len(s.lessons)+1)/2] {
		lessons = append(lessons, s.lessons[place])
	}
	former := make([][]*seat, len(lessons))
	inEach(lessons, random, func(i int, l *lesson, own *rand.Rand) { former[i] = s.abolish(l, own) })
	s.api.steady.RLock()
	tried := record.Write{Began: s.api.recorder.Now()}
	if !s.earlierStopped.Load() {
		tried.Acked = s.commandUntil(func(string) bool { return s.earlierStopped.Load() }, "restore", s.backup)
	}
	if s.earlierStopped.Load() { // each backup of another store needs the operator's confirmation
		tried.Acked = s.command("restore", s.backup, "--earlier-nodes-stopped")
	}
	s.api.steady.RUnlock()
	inEach(lessons, random, func(i int, l *lesson, own *rand.Rand) {
		s.api.note(tried, l.room, l.saved, l.held())
		s.reopen(l, l.saved, former[i], own)
	})
}

// inEach acts on lessons side by side, and waits for all.
func inEach(lessons []*lesson, random *rand.Rand, act func(place int, l *lesson, own *rand.Rand)) {
	var acting sync.WaitGroup
	for place, l := range lessons {
		own := fork(random)
		acting.Go(func() { act(place, l, own) })
	}
	acting.Wait()
}

func (s *school) holdAll() (release func()) {
	for _, l := range s.lessons {
		l.making.Lock()
	}
	return func() {
		for _, l := range s.lessons {
			l.making.Unlock()
		}
	}
}

// rebuild backs everything up, has replace start an empty store, and restores into that. No change is made meanwhile,
// so none may be lost. Every lesson ends, and begins again with new tokens.
//
// A restore that has stored every room may wait for a relay that is left running. If awaits accepts its output, it is not repeated.
func (s *school) rebuild(replace func() error, stopsAll bool, awaits func(output string) bool, random *rand.Rand) error {
	defer s.holdAll()()
	file := fmt.Sprint(s.backup, ".", s.api.recorder.Now().Milliseconds())
	s.api.steady.Lock()
	began := s.api.recorder.Now()
	s.command("backup", file)
	lessons := slices.Concat(s.lessons, s.moderated)
	former := make([][]*seat, len(lessons))
	for i, l := range lessons {
		former[i] = l.present()
		s.dismiss(l, former[i]...)
	}
	wiped := record.Write{Began: s.api.recorder.Now(), GivenUp: true}
	err := replace()
	s.earlierStopped.Store(stopsAll)
	restored := record.Write{Began: s.api.recorder.Now()}
	s.api.recorder.Edit(func(r *record.Record) { r.Rebuilds = append(r.Rebuilds, record.Span{From: began, To: restored.Began}) })
	if err == nil {
		restored.Acked = s.commandUntil(awaits, "restore", file, fmt.Sprint("--earlier-nodes-stopped=", stopsAll))
	}
	for _, l := range lessons {
		s.api.note(wiped, l.room, nil, l.held())
		s.api.note(restored, l.room, l.held(), nil)
	}
	s.api.steady.Unlock()
	if err != nil {
		return err
	}
	inEach(s.lessons, random, func(i int, l *lesson, own *rand.Rand) { s.reopen(l, l.held(), former[i], own) })
	inEach(s.moderated, s.moderation, func(_ int, l *lesson, own *rand.Rand) { s.gather(l, l.held(), own) })
	return nil
}

// command repeats a `brightrelay` command at nodes that are ready, and returns when it succeeded.
func (s *school) command(args ...string) record.Time {
	return s.commandUntil(func(string) bool { return false }, args...)
}

// commandUntil also takes a failure for a success if its output will do.
func (s *school) commandUntil(willDo func(output string) bool, args ...string) record.Time {
	for turn := rand.N(len(s.api.urls)); s.ctx.Err() == nil; sleep(s.ctx, repeatPause) {
		turn++
		url := s.api.urls[turn%len(s.api.urls)]
		if status, _ := s.api.within(hastyTimeout).call(s.ctx, http.MethodGet, url+"/readyz", nil); status != http.StatusOK {
			continue
		}
		output, err := exec.CommandContext(s.ctx, s.binary, append(args, "--url", url, "--keys", s.api.keys, "--wait", time.Second.String())...).CombinedOutput()
		if err == nil || willDo(string(output)) {
			return s.api.recorder.Now()
		}
		s.trace(args[0], string(output))
	}
	return 0
}

// members lists the ids that values hold.
func members(values map[string]record.Value) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(values)), func(key string) bool { return values[key].Name == "" })
}

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/lab"
	"github.com/brightbay/brightrelay/tools/audit/link"
	"github.com/brightbay/brightrelay/tools/audit/peer"
	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	ledgerPause = 150 * time.Millisecond
	readPause   = 100 * time.Millisecond
	scrapePause = 500 * time.Millisecond
	stallLimit  = 100 * time.Millisecond
	leastSpare  = 0.1 // Cores.
	// hastyTimeout leaves calls behind on a paused or cut node, where they may yet take effect.
	hastyTimeout = 300 * time.Millisecond
	// Clients that have not yet noticed a fault still look settled, for less than noticeTime.
	noticeTime = 700 * time.Millisecond
)

// school is the load: people in lessons, and an application that keeps changing and reading rooms.
type school struct {
	// Everyone stops when ctx ends, and the links when wires does.
	ctx, wires context.Context
	api        *api
	attach     func(number int, access *link.Link) netip.Addr
	prefix     string
	// binary makes and restores the file backup. Without it there is none.
	binary, backup string
	// earlierStopped says that the backup is of an earlier store, and that all of its nodes have stopped.
	earlierStopped atomic.Bool
	work           sync.WaitGroup
	// unfinished counts the operations that are under way.
	unfinished atomic.Int64
	// troubled says that a fault is in force.
	troubled atomic.Bool

	rooms   []string
	lessons []*lesson
	// moderated lessons take part in no operation of a script, and draw from random numbers of their own.
	moderated  []*lesson
	moderation *rand.Rand
	// sharing says that the cluster's version has a screen's sound.
	sharing bool

	mu    sync.Mutex
	links []*link.Link
}

// prepare makes the lessons' rooms, and backs them up.
func (s *school) prepare(count int, random *rand.Rand) error {
	for number := range count {
		l := &lesson{kind: kinds[number%len(kinds)], room: fmt.Sprint(s.prefix, number)}
		l.saved, l.members = l.firstValues(random), l.size
		if !s.api.create(s.ctx, l.room, l.saved, nil) {
			return fmt.Errorf("room %s could not be made", l.room)
		}
		s.lessons, s.rooms = append(s.lessons, l), append(s.rooms, l.room)
	}
	if err := s.prepareModerated(); err != nil {
		return err
	}
	if s.binary != "" && s.command("backup", s.backup) == 0 {
		return errors.New("no backup could be made")
	}
	return nil
}

// open starts the people and the application. The order in which lessons begin decides where they are placed.
func (s *school) open(random *rand.Rand) error {
	for _, number := range random.Perm(len(s.lessons)) {
		s.gather(s.lessons[number], s.lessons[number].saved, fork(random))
	}
	s.openModerated()
	// A room that nobody touches is the one that a wrong clock would expire.
	err := errors.Join(s.makeRoom(s.prefix+"idle"), s.startStrays())
	for number, timeout := range []time.Duration{callTimeout, hastyTimeout} {
		room := fmt.Sprint(s.prefix, "ledger", number)
		err = errors.Join(err, s.makeRoom(room))
		s.startLedger(room, timeout)
	}
	for _, url := range s.api.urls {
		s.every(readPause, func() { s.api.read(s.ctx, url, s.rooms[rand.N(len(s.rooms))]) })
	}
	for _, relay := range s.api.relays(s.ctx) {
		s.every(scrapePause, func() { s.api.within(time.Second).scrape(s.ctx, relay) })
	}
	s.watchForStalls()
	s.watchForCrowding()
	return err
}

// makeRoom makes one that only the API uses.
func (s *school) makeRoom(room string) error {
	s.rooms = append(s.rooms, room)
	if !s.api.create(s.ctx, room, map[string]record.Value{record.BudgetKey: {Budget: record.DefaultBudget}}, nil) {
		return fmt.Errorf("room %s could not be made", room)
	}
	return nil
}

func (s *school) every(interval time.Duration, do func()) {
	s.work.Go(func() { peer.Every(s.ctx, interval, do) })
}

func (s *school) trace(what, detail string) {
	slog.Debug(what, "at", s.api.recorder.Now().Round(time.Millisecond), "detail", detail)
}

// wire gives the address of someone behind a link.
func (s *school) wire(access *link.Link) netip.Addr {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.links = append(s.links, access)
	access.Up.Late, access.Down.Late = s.noteDelay, s.noteDelay
	return s.attach(len(s.links), access)
}

// startLedger has three writers change one room at once, so that a lost update shows.
func (s *school) startLedger(room string, timeout time.Duration) {
	writer := s.api.within(timeout)
	for key, value := range map[string]func(int) record.Value{
		record.BudgetKey: numberedBudget,
		"renamed":        numberedName,
		"fickle": func(n int) record.Value {
			if n%2 == 0 {
				return record.Value{}
			}
			return numberedName(n)
		},
	} {
		count := 0
		s.every(3*ledgerPause, func() {
			count++
			writer.write(s.ctx, room, key, value(count))
			sleep(s.ctx, rand.N(ledgerPause))
		})
	}
}

// watchForStalls notes when the audit itself was not running, as its timings then mean nothing.
func (s *school) watchForStalls() {
	last := s.api.recorder.Now()
	s.every(5*time.Millisecond, func() {
		now := s.api.recorder.Now()
		s.noteDelay(now - last)
		last = now
	})
}

// noteDelay takes the time for which some part of the audit has just not run. One core may stall by itself.
func (s *school) noteDelay(delay time.Duration) {
	if delay > stallLimit {
		now := s.api.recorder.Now()
		s.api.recorder.Edit(func(r *record.Record) { r.Stalls = append(r.Stalls, record.Span{From: now - delay, To: now}) })
	}
}

// watchForCrowding notes when the cores were full. A relay that is short of CPU may rightly be late, or pause videos.
func (s *school) watchForCrowding() {
	var last record.Time
	var idleBefore float64
	s.every(time.Second, func() {
		idle, err := lab.IdleSeconds()
		span := record.Span{From: last, To: s.api.recorder.Now()}
		spare := (idle - idleBefore) / (span.To - span.From).Seconds()
		s.trace("spare cores", fmt.Sprintf("%.2f", spare))
		if err == nil && spare < leastSpare {
			s.api.recorder.Edit(func(r *record.Record) { r.Crowded = append(r.Crowded, span) })
		}
		last, idleBefore = span.To, idle
	})
}

// unsettled lists those who are timed, and lack a connection with the owner or a standby, or someone's sound.
func (s *school) unsettled() (people []string) {
	for _, l := range s.lessons {
		seats := l.present()
		for _, taken := range seats {
			speakers := slices.DeleteFunc(slices.Clone(seats), func(other *seat) bool { return other == taken || other.Habits.Muted.Audio })
			switch now := taken.Standing(); {
			case l.harsh:
			case !now.Settled:
				people = append(people, fmt.Sprintf("%v (lacks a connection; the owner last spoke at %.1fs)", taken.Person, now.LastMessage.Seconds()))
			case taken.Voices() < len(speakers):
				people = append(people, fmt.Sprintf("%v (lacks a voice; the owner last spoke at %.1fs)", taken.Person, now.LastMessage.Seconds()))
			}
		}
	}
	return people
}

// awaitWhole reports whether every node became ready, and everyone settled, in time.
func (s *school) awaitWhole() bool {
	var lacking string
	steady := func() bool {
		unsettled, unready := s.unsettled(), s.api.unready(s.ctx)
		if len(unsettled) == 0 && unready == "" {
			return true
		}
		lacking = fmt.Sprintf("unsettled %v, %s", unsettled, unready)
		return false
	}
	whole := await(s.ctx, recoveryLimit, func() bool {
		if !steady() {
			return false
		}
		sleep(s.ctx, noticeTime)
		return steady()
	})
	if !whole && s.ctx.Err() == nil {
		s.api.recorder.Timeout(recoveryLimit, "not whole %v after every fault had ended: %s", recoveryLimit, lacking)
	}
	return whole
}

// storm takes every link down at once.
func (s *school) storm(length time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, access := range s.links {
		access.Up.Outage(length)
		access.Down.Outage(length)
	}
}

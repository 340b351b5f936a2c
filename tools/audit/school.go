package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/link"
	"github.com/brightbay/brightrelay/tools/audit/peer"
	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	ledgers     = 4 // Rooms that only the API uses.
	ledgerPause = 40 * time.Millisecond
	readPause   = 15 * time.Millisecond
	scrapePause = 500 * time.Millisecond
	stallLimit  = 100 * time.Millisecond
	// hastyTimeout leaves calls behind on a paused or cut node, where they may yet take effect.
	hastyTimeout = 300 * time.Millisecond
	// Clients that have not yet noticed a fault still look settled, for less than noticeTime.
	noticeTime = 700 * time.Millisecond
)

// school is the load: people in lessons, and an application that keeps changing and reading rooms.
type school struct {
	api    *api
	attach func(number int, access *link.Link) netip.Addr
	random *rand.Rand
	prefix string
	work   sync.WaitGroup

	rooms, liveRooms []string
	// openRooms have regulars, and space for one more.
	openRooms []string
	links     []*link.Link
	// lossy are the regulars on the worst links for which resuming is promised.
	regulars, lossy []*peer.Client
	names           int
	// removals gets a room each time that a guest's removal from it is acknowledged, if anyone is listening.
	removals chan string
}

// open makes the rooms and starts everyone. They stop when ctx ends, and the links when wires does.
func (s *school) open(ctx, wires context.Context, count int) error {
	for number := range count + ledgers {
		room := fmt.Sprintf("%s%d", s.prefix, number)
		if err := s.api.createRoom(ctx, room); err != nil {
			return err
		}
		s.rooms = append(s.rooms, room)
		if number < count {
			s.liveRooms = append(s.liveRooms, room)
			s.startLesson(ctx, wires, room, lessons[number%len(lessons)])
		} else {
			s.startLedger(ctx, room, []time.Duration{callTimeout, hastyTimeout}[number%2])
		}
	}
	// A room that nobody touches is the one that a wrong clock would expire.
	idle := s.prefix + "idle"
	if err := s.api.createRoom(ctx, idle); err != nil {
		return err
	}
	s.rooms = slices.Insert(s.rooms, 0, idle)
	if err := s.startStrays(ctx); err != nil {
		return err
	}
	s.startShortLessons(ctx, wires)
	for _, url := range s.api.urls {
		s.every(ctx, readPause, func() { s.api.read(ctx, url, s.rooms[rand.N(len(s.rooms))]) })
	}
	for _, relay := range s.api.relays(ctx) {
		s.every(ctx, scrapePause, func() { s.api.scrape(ctx, relay) })
	}
	s.watchForStalls(ctx)
	return nil
}

func (s *school) uniqueName(stem string) string {
	s.names++
	return fmt.Sprint(stem, s.names)
}

func (s *school) every(ctx context.Context, interval time.Duration, do func()) {
	s.work.Go(func() { peer.Every(ctx, interval, do) })
}

// startLedger has three writers change one room at once, so that a lost update shows.
func (s *school) startLedger(ctx context.Context, room string, timeout time.Duration) {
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
		s.every(ctx, 3*ledgerPause, func() {
			count++
			writer.write(ctx, room, key, value(count))
			sleep(ctx, rand.N(ledgerPause))
		})
	}
}

// watchForStalls notes when the audit itself was not running, as its timings then mean nothing.
func (s *school) watchForStalls(ctx context.Context) {
	last := s.api.recorder.Now()
	s.every(ctx, 5*time.Millisecond, func() {
		now := s.api.recorder.Now()
		if stall := (record.Span{From: last, To: now}); now-last > stallLimit {
			s.api.recorder.Edit(func(r *record.Record) { r.Stalls = append(r.Stalls, stall) })
		}
		last = now
	})
}

// unsettled lists the regulars who are not connected to the owner and all its standbys.
func (s *school) unsettled() (people []record.Person) {
	for _, client := range s.regulars {
		if !client.Standing().Settled {
			people = append(people, client.Person)
		}
	}
	return people
}

// awaitWhole reports whether every node became ready, and every regular settled, in time.
func (s *school) awaitWhole(ctx context.Context, after string) bool {
	var lacking string
	steady := func() bool {
		unsettled, unready := s.unsettled(), s.api.unready(ctx)
		if len(unsettled) == 0 && unready == "" {
			return true
		}
		lacking = fmt.Sprintf("at %v, unsettled %v, %s", s.api.recorder.Now(), unsettled, unready)
		return false
	}
	whole := await(ctx, recoveryLimit, func() bool {
		if !steady() {
			return false
		}
		sleep(ctx, noticeTime)
		return steady()
	})
	if !whole && ctx.Err() == nil {
		s.api.recorder.Mishap("not whole %v after %q: %s", recoveryLimit, after, lacking)
	}
	return whole
}

// storm takes every link down at once.
func (s *school) storm(length time.Duration) {
	for _, access := range s.links {
		access.Up.Outage(length)
		access.Down.Outage(length)
	}
}

package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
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
	// lingering is how long someone who was removed goes on sending and listening.
	lingering     = 1500 * time.Millisecond
	guestsPerRoom = 2 // Ids are used again, since an old token must stay void even then.
)

var defaultBudget = record.Budget{Ratio: 0.6, Burst: 512 << 10, MaxAgeMS: 400}

// lesson is a kind of room.
type lesson struct {
	size, videoBPS int
	guests         bool // Someone more keeps being added and removed.
	// harsh lessons have tight, changing budgets and links past the promised loss, to press on the limits.
	harsh bool
}

var lessons = []lesson{
	{size: 2, videoBPS: 1_500_000, guests: true},
	{size: 3, videoBPS: 1_500_000},
	{size: 8, videoBPS: 200_000},
	{size: 2, videoBPS: 1_500_000, harsh: true},
	{size: 3, videoBPS: 600_000, guests: true},
	{size: 3, videoBPS: 600_000, harsh: true, guests: true},
}

// school is the load: people in lessons, and an application that keeps changing and reading rooms.
type school struct {
	api    *api
	attach func(number int, access *link.Link) netip.Addr
	random *rand.Rand
	prefix string
	work   sync.WaitGroup

	rooms, liveRooms []string
	links            []*link.Link
	regulars         []*peer.Client
	// removals gets a room each time that a guest's removal from it is acknowledged, if anyone is listening.
	removals chan string
}

// open makes the rooms and starts everyone. They stop when ctx ends, and the links when wires does.
func (s *school) open(ctx, wires context.Context, count int) error {
	for number := range count + ledgers {
		room := fmt.Sprintf("%s%d", s.prefix, number)
		if !s.api.createRoom(ctx, room, defaultBudget) {
			return fmt.Errorf("room %s could not be made", room)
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
	if !s.api.createRoom(ctx, idle, defaultBudget) {
		return fmt.Errorf("room %s could not be made", idle)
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

func (s *school) every(ctx context.Context, interval time.Duration, do func()) {
	s.work.Go(func() { peer.Every(ctx, interval, do) })
}

// fork gives a goroutine random numbers of its own, still decided by the seed.
func fork(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func between(random *rand.Rand, lowMS, highMS int) time.Duration {
	return time.Duration(lowMS+random.IntN(highMS-lowMS+1)) * time.Millisecond
}

func (s *school) startLesson(ctx, wires context.Context, room string, kind lesson) {
	for number := range kind.size {
		client := s.seat(wires, kind)(record.Person{Room: room, Member: "m" + strconv.Itoa(number)})
		client.Token = s.api.admit(ctx, client.Person)
		if !kind.harsh {
			s.regulars = append(s.regulars, client)
		}
		s.work.Go(func() { client.Run(ctx) })
	}
	if kind.guests {
		seat, random := s.seat(wires, kind), fork(s.random)
		s.every(ctx, time.Second, func() {
			s.hostGuest(ctx, seat(record.Person{Room: room, Member: "guest" + strconv.Itoa(random.IntN(guestsPerRoom))}), random)
		})
	}
	if kind.harsh {
		random := fork(s.random)
		s.every(ctx, 3*time.Second, func() {
			s.api.write(ctx, room, record.BudgetKey, record.Value{Budget: record.Budget{
				Ratio: pick(random, 0, 0.02, 0.1, 0.25, 2), Burst: pick(random, 0, 1500, 8000, 200_000), MaxAgeMS: pick(random, 60, 150, 400, 900),
			}})
		})
	}
}

// seat draws a link and habits, and returns a maker of clients that have them.
func (s *school) seat(wires context.Context, kind lesson) func(record.Person) *peer.Client {
	shape := link.Shape{Loss: pick(s.random, 0, 0.02, 0.05, 0.1, 0.15), Delay: between(s.random, 5, 40)}
	habits := peer.Habits{VideoBPS: kind.videoBPS, NACKInterval: 30 * time.Millisecond, Odd: s.random.IntN(3) == 0}
	if kind.harsh {
		shape.Loss, shape.DownBPS = pick(s.random, 0.05, 0.15, 0.2), pick(s.random, 0, 0, 2_000_000)
		// The slow intervals put NACKs on both sides of the age limit.
		habits.NACKInterval, habits.Greedy = time.Duration(pick(s.random, 10, 100, 370))*time.Millisecond, s.random.IntN(2) == 0
	}
	access := link.New(wires, shape, s.random.Uint64())
	dialer := peer.Dialer{Local: s.attach(len(s.links), access), TLS: s.api.tls}
	s.links = append(s.links, access)
	return func(who record.Person) *peer.Client {
		slog.Debug("seat", "who", who, "link", shape, "habits", habits)
		return &peer.Client{Person: who, Habits: habits, Dialer: dialer, Link: access, Recorder: s.api.recorder, URLs: s.api.urls}
	}
}

// hostGuest lets someone in, removes them in mid-call, and then keeps trying their token.
func (s *school) hostGuest(ctx context.Context, guest *peer.Client, random *rand.Rand) {
	token := s.api.admit(ctx, guest.Person)
	if token == "" {
		return
	}
	guest.Token = token
	visit, end := context.WithCancel(ctx)
	var visiting sync.WaitGroup
	visiting.Go(func() { guest.Run(visit) })
	defer visiting.Wait()
	defer end()

	sleep(ctx, between(random, 500, 4000))
	if !s.api.write(ctx, guest.Room, guest.Member, record.Value{}) {
		return
	}
	select {
	case s.removals <- guest.Room:
	default:
	}
	s.keepReplaying(ctx, guest.Person, token)
	sleep(ctx, lingering)
}

// startShortLessons makes one room after another, lets a pair into it, and deletes it in mid-call.
// So faults also meet rooms whose relays are only reserved, and first joins.
func (s *school) startShortLessons(ctx, wires context.Context) {
	kind, members := lesson{videoBPS: 200_000}, []string{"m0", "m1"}
	seats := []func(record.Person) *peer.Client{s.seat(wires, kind), s.seat(wires, kind)}
	random, count := fork(s.random), 0
	s.every(ctx, time.Second, func() {
		count++
		room, tokens := fmt.Sprintf("%sshort%d", s.prefix, count), map[record.Person]string{}
		if !s.api.createRoom(ctx, room, defaultBudget) {
			return
		}
		visit, end := context.WithCancel(ctx)
		defer end()
		for i, member := range members {
			client := seats[i](record.Person{Room: room, Member: member})
			if client.Token = s.api.admit(ctx, client.Person); client.Token == "" {
				return
			}
			tokens[client.Person] = client.Token
			s.work.Go(func() { client.Run(visit) })
		}
		sleep(ctx, between(random, 0, 3000))
		s.api.readEverywhere(ctx, room)
		if !s.api.write(ctx, room, record.BudgetKey, record.Value{}, members...) {
			return
		}
		for who, token := range tokens {
			s.keepReplaying(ctx, who, token)
		}
		sleep(ctx, lingering)
		s.api.readEverywhere(ctx, room)
	})
}

func (s *school) keepReplaying(ctx context.Context, who record.Person, token string) {
	for _, url := range s.api.urls {
		s.work.Go(func() {
			for _, wait := range []int{0, 1, 2, 4, 8} {
				sleep(ctx, time.Duration(wait)*time.Second)
				s.replay(ctx, who, url, token)
			}
		})
	}
}

func (s *school) replay(ctx context.Context, who record.Person, url, token string) {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	replay := record.Replay{Person: who, URL: url, At: s.api.recorder.Now()}
	var answered bool
	if replay.Welcomed, answered = (peer.Dialer{TLS: s.api.tls}).Knock(ctx, url, token); answered {
		s.api.recorder.Edit(func(r *record.Record) { r.Replays = append(r.Replays, replay) })
	}
}

// startLedger has three writers change one room at once, so that a lost update shows.
func (s *school) startLedger(ctx context.Context, room string, timeout time.Duration) {
	writer := s.api.within(timeout)
	for key, value := range map[string]func(int) record.Value{
		record.BudgetKey: func(n int) record.Value {
			return record.Value{Budget: record.Budget{Ratio: 1, Burst: n, MaxAgeMS: 400}}
		},
		"renamed": func(n int) record.Value { return record.Value{Name: namePrefix + strconv.Itoa(n)} },
		"fickle": func(n int) record.Value {
			if n%2 == 0 {
				return record.Value{}
			}
			return record.Value{Name: namePrefix + strconv.Itoa(n)}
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

// settled reports whether every regular has both sessions, as the promise to resume assumes.
func (s *school) settled() bool {
	for _, client := range s.regulars {
		if !client.Standing().Settled {
			return false
		}
	}
	return true
}

// awaitWhole reports whether every node became ready, and every regular settled, in time.
func (s *school) awaitWhole(ctx context.Context, after string) bool {
	steady := func() bool { return s.api.unready(ctx) == "" && s.settled() }
	whole := await(ctx, recoveryLimit, func() bool {
		if !steady() {
			return false
		}
		sleep(ctx, noticeTime)
		return steady()
	})
	if !whole && ctx.Err() == nil {
		s.api.recorder.Mishap("not whole %v after %q: people settled %v, %s", recoveryLimit, after, s.settled(), s.api.unready(ctx))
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

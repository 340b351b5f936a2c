package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/link"
	"github.com/brightbay/brightrelay/tools/audit/peer"
	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	// lingering is how long someone who was removed goes on sending and listening.
	lingering     = 1500 * time.Millisecond
	guestsPerRoom = 2 // Ids are used again, since an old token must stay void even then.
	fullRoom      = 8
	plainEvery    = 4 // One seat in so many does not compress its WebSocket, and another names no tracks.
)

// lesson is a kind of room.
type lesson struct {
	size, videoBPS int
	guests         bool // Someone more keeps being added and removed.
	// harsh lessons have tight, changing budgets and links past the promised loss, to press on the limits.
	harsh bool
	// lossy lessons have the most loss that is promised on every link, and round trips of up to 200 ms.
	lossy bool
	// direct is how many follow the first release's protocol. Guests do if anyone does.
	direct int
	muted  []peer.Muted
}

var lessons = []lesson{
	{size: 2, videoBPS: 1_500_000, guests: true},
	{size: 3, videoBPS: 600_000, lossy: true},
	{size: 3, videoBPS: 1_500_000, direct: 3},
	{size: 8, videoBPS: 200_000, direct: 3},
	{size: 2, videoBPS: 1_500_000, harsh: true, direct: 1},
	{size: 3, videoBPS: 600_000, guests: true, direct: 1},
	{size: 3, videoBPS: 600_000, harsh: true, guests: true},
	{size: 3, videoBPS: 600_000, lossy: true, muted: []peer.Muted{{Audio: true, Video: true}, {Audio: true, Video: true}}},
	{size: 2, videoBPS: 600_000, lossy: true, muted: []peer.Muted{{Audio: true}, {Video: true}}},
}

func (s *school) startLesson(ctx, wires context.Context, room string, kind lesson) {
	if !kind.harsh && kind.size < fullRoom {
		s.openRooms = append(s.openRooms, room)
	}
	for number := range kind.size {
		client := s.seat(wires, kind, number < kind.direct)(record.Person{Room: room, Member: "m" + strconv.Itoa(number)})
		client.Token = s.api.admit(ctx, client.Person)
		if number < len(kind.muted) {
			client.Habits.Muted = kind.muted[number]
		}
		if kind.lossy {
			s.lossy = append(s.lossy, client)
		}
		if !kind.harsh {
			client.Habits.OwnSSRCs = false // A direct client resumes in time only with presets.
			s.regulars = append(s.regulars, client)
		}
		s.work.Go(func() { client.Run(ctx) })
	}
	if kind.guests {
		seat, random := s.seat(wires, kind, kind.direct > 0), fork(s.random)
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
func (s *school) seat(wires context.Context, kind lesson, direct bool) func(record.Person) *peer.Client {
	shape := link.Shape{Loss: pick(s.random, 0, 0.02, 0.05, 0.1, 0.15), Delay: between(s.random, 5, 40)}
	habits := peer.Habits{VideoBPS: kind.videoBPS, NACKInterval: 30 * time.Millisecond, Odd: s.random.IntN(3) == 0, Direct: direct, Stubborn: lingering}
	habits.OwnSSRCs, habits.Plain = habits.Odd, len(s.links)%plainEvery == 1
	if kind.lossy {
		shape.Loss, shape.Delay = 0.15, between(s.random, 10, 100)
	}
	if kind.harsh {
		shape.Loss, shape.DownBPS = pick(s.random, 0.05, 0.15, 0.2), pick(s.random, 0, 0, 2_000_000)
		// The slow intervals put NACKs on both sides of the age limit.
		habits.NACKInterval, habits.Greedy = time.Duration(pick(s.random, 10, 100, 370))*time.Millisecond, s.random.IntN(2) == 0
	}
	access := link.New(wires, shape, s.random.Uint64())
	dialer := peer.Dialer{Local: s.attach(len(s.links), access), TLS: s.api.tls, Compress: len(s.links)%plainEvery != 0}
	s.links = append(s.links, access)
	return func(who record.Person) *peer.Client {
		slog.Debug("seat", "who", who, "link", shape, "habits", habits, "compress", dialer.Compress)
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
	seats := []func(record.Person) *peer.Client{s.seat(wires, kind, false), s.seat(wires, kind, s.random.IntN(2) == 0)}
	random, count := fork(s.random), 0
	s.every(ctx, time.Second, func() {
		count++
		room, tokens := fmt.Sprintf("%sshort%d", s.prefix, count), map[record.Person]string{}
		if s.api.createRoom(ctx, room) != nil {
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

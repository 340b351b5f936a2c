package main

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/link"
	"github.com/brightbay/brightrelay/tools/audit/peer"
	"github.com/brightbay/brightrelay/tools/audit/record"
)

// lingering is how long most people go on sending and listening after a final error. The others never stop.
const lingering = 1500 * time.Millisecond

// kind is what a lesson is like.
type kind struct {
	size, videoBPS int
	// harsh lessons have tight budgets and links past the promised loss, to press on the limits. They are not timed.
	harsh bool
	// lossy lessons have the most loss that is promised on every link, and round trips of up to 200 ms.
	lossy bool
	// moderated lessons are those of moderator.go.
	moderated bool
	// sharing lessons have no plain client.
	sharing bool
	// plain is how many are plain clients, beside those who are by chance.
	plain int
	muted []peer.Muted
}

// kinds are in the order in which a round takes them. Their sizes make the relays' loads uneven.
var kinds = []kind{
	{size: 3, videoBPS: 300_000, lossy: true},
	{size: 4, videoBPS: 100_000},
	{size: 3, videoBPS: 300_000, harsh: true},
	{size: 2, videoBPS: 1_500_000},
	{size: 3, videoBPS: 100_000, plain: 2},
	{size: 5, videoBPS: 100_000},
	{size: 3, videoBPS: 100_000, lossy: true, muted: []peer.Muted{{Audio: true, Video: true}, {Video: true}}},
	{size: 2, videoBPS: 100_000},
	{size: 8, videoBPS: 100_000, plain: 1},
}

// lesson is a room with people in it.
type lesson struct {
	kind
	room string
	// making is held while the room is deleted and made again, and shared by all other changes.
	// With the two below, it keeps the writes of one key from overlapping.
	making                sync.RWMutex
	budgeting, membership sync.Mutex

	mu sync.Mutex
	// values is what the room holds, and saved what it held at the round's backup.
	values, saved map[string]record.Value
	seats         []*seat
	members       int
}

// seat is a client whose stay has not been ended.
type seat struct {
	*peer.Client
	// token is the first, since the client replaces its own.
	token string
	leave context.CancelFunc
	// stay is the place in the record's Stays, or -1.
	stay int
}

func (l *lesson) present() []*seat {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.seats)
}

func (l *lesson) held() map[string]record.Value {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.values)
}

func (l *lesson) nextMember() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.members++
	return "m" + strconv.Itoa(l.members)
}

// tightBudget has so few tokens that any excess shows.
func tightBudget(random *rand.Rand) record.Value {
	return record.Value{Budget: record.Budget{
		Ratio: pick(random, 0, 0.02, 0.08, 0.25), Burst: pick(random, 0, 1500, 4000, 8000), MaxAgeMS: pick(random, 60, 150, 400, 900),
	}}
}

// firstValues draws what a new room holds. Its budget allows some resends.
func (l *lesson) firstValues(random *rand.Rand) map[string]record.Value {
	budget := record.DefaultBudget
	if l.harsh || random.IntN(5) == 0 {
		budget = record.Budget{Ratio: pick(random, 0.08, 0.25, 0.6), Burst: pick(random, 1500, 4000, 8000), MaxAgeMS: pick(random, 150, 400)}
	}
	values := map[string]record.Value{record.BudgetKey: {Budget: budget}}
	for number := range l.size {
		values["m"+strconv.Itoa(number+1)] = numberedName(random.Int())
	}
	return values
}

// change stores one value of a lesson, and reports whether that was acknowledged.
func (s *school) change(l *lesson, key string, value record.Value) bool {
	if !s.api.write(s.ctx, l.room, key, value) {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.values[key] = value
	return true
}

// gather starts a client for each member of a room that has just been made with these values.
func (s *school) gather(l *lesson, values map[string]record.Value, random *rand.Rand) {
	l.mu.Lock()
	l.values = maps.Clone(values)
	l.mu.Unlock()
	patient := pick(random, nil, nil, s.troubled.Load)
	for place, member := range members(values) {
		habits := peer.Habits{Plain: place < l.plain, Patient: patient}
		if place < len(l.muted) {
			habits.Muted = l.muted[place]
		}
		s.enter(l, member, habits, random)
	}
}

// enter draws a link and the other habits for a member, and starts their client.
func (s *school) enter(l *lesson, member string, habits peer.Habits, random *rand.Rand) *seat {
	shape := link.Shape{Loss: pick(random, 0, 0.02, 0.05, 0.1, 0.15), Delay: between(random, 5, 40)}
	habits.VideoBPS, habits.NACKInterval = l.videoBPS, 30*time.Millisecond
	habits.Odd, habits.Plain, habits.Stubborn = random.IntN(3) == 0, random.IntN(4) == 0 || habits.Plain, pick(random, lingering, lingering, lingering, time.Hour)
	if l.lossy {
		shape.Loss, shape.Delay = 0.15, between(random, 10, 100)
	}
	if l.harsh {
		shape.Loss, shape.DownBPS = pick(random, 0.05, 0.15, 0.2), pick(random, 0, 0, 2_000_000)
		// The slow intervals put NACKs on both sides of the age limit. The first member asks for everything.
		habits.NACKInterval, habits.Greedy = time.Duration(pick(random, 10, 100, 370))*time.Millisecond, len(l.present()) == 0
		habits.Plain = random.IntN(4) == 0 || habits.Plain
	}
	habits.Plain = habits.Plain && !l.sharing
	// The first who can sends a screen's sound too, and in a moderated lesson all do.
	shared := slices.ContainsFunc(l.present(), func(other *seat) bool { return other.Habits.Shares })
	habits.Shares = s.sharing && !habits.Plain && (!shared || l.moderated)
	access, compress := link.New(s.wires, shape, random.Uint64()), random.IntN(4) != 0
	token := s.api.token(s.ctx, l.room, member)
	if token == "" {
		return nil
	}
	who := record.Person{Room: l.room, Member: member, Since: s.api.recorder.Now()}
	slog.Debug("seat", "who", who, "link", shape, "habits", habits, "compress", compress)
	stay, leave := context.WithCancel(s.ctx)
	taken := &seat{token: token, leave: leave, stay: -1, Client: &peer.Client{
		Person: who, Habits: habits, Link: access, Recorder: s.api.recorder, URLs: s.api.urls, Token: token,
		Dialer: peer.Dialer{Local: s.wire(access), TLS: s.api.tls, Compress: compress},
	}}
	if !l.harsh && !l.moderated {
		s.api.recorder.Edit(func(r *record.Record) {
			taken.stay = len(r.Stays)
			r.Stays = append(r.Stays, record.Stay{
				Person: who, Late: r.Measured.From != 0, Muted: habits.Muted.Kinds(), Loss: shape.Loss, Delay: shape.Delay,
				Shares: habits.Shares, Plain: habits.Plain,
			})
		})
	}
	l.mu.Lock()
	l.seats = append(l.seats, taken)
	l.mu.Unlock()
	s.work.Go(func() { taken.Run(stay) })
	return taken
}

// dismiss stops timing people, and waiting for them. Their clients go on.
func (s *school) dismiss(l *lesson, seats ...*seat) {
	l.mu.Lock()
	l.seats = slices.DeleteFunc(l.seats, func(taken *seat) bool { return slices.Contains(seats, taken) })
	l.mu.Unlock()
	s.api.recorder.Edit(func(r *record.Record) {
		for _, taken := range seats {
			if taken.stay >= 0 && r.Stays[taken.stay].To == 0 {
				r.Stays[taken.stay].To = s.api.recorder.Now()
			}
		}
	})
}

// keepReplaying tries a void token at every node, again and again.
func (s *school) keepReplaying(void *seat) {
	for _, url := range s.api.urls {
		s.work.Go(func() {
			for _, wait := range []int{0, 2, 4, 8, 16} {
				sleep(s.ctx, time.Duration(wait)*time.Second)
				s.replay(void, url)
			}
		})
	}
}

func (s *school) replay(void *seat, url string) {
	ctx, cancel := context.WithTimeout(s.ctx, 2*callTimeout)
	defer cancel()
	replay := record.Replay{Person: void.Person, URL: url, At: s.api.recorder.Now()}
	var answered bool
	if replay.Welcomed, answered = (peer.Dialer{TLS: s.api.tls}).Knock(ctx, url, void.token); answered {
		s.api.recorder.Edit(func(r *record.Record) { r.Replays = append(r.Replays, replay) })
	}
}

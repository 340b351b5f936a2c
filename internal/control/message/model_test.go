package message

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// page is one client of a member, with what it has got.
type page struct {
	Endpoint
	member, client string
	up, down       *pipe
	link           Downlink // unless nil, what a relay has of down
	old            bool     // it sends no resume and no ages of either kind, as version 0.5
	stalled        bool
	mute           bool // what it sends waits in its link
	waited         bool
	came           Coming
	got            []*letter
	sent           []*letter
}

// letter is the model of one message.
type letter struct {
	from *page
	seq  int
	// audience has the pages that it could reach when it was sent. One is false once it has left or been barred.
	audience map[*page]bool
	settled  bool
	failure  *Error
}

// school is a lesson whose members reload, wait and stall while its relays change, beside the model of its messages.
type school struct {
	t       testing.TB
	now     time.Duration
	x       *Exchange
	pages   []*page
	waiting map[string]bool
	letters []*letter
	loads   int
}

func (s *school) MayReach(from, to string) bool { return !s.waiting[from] && !s.waiting[to] }
func (*school) Refusal(string) Code             { return "" }

func newSchool(t testing.TB, size int) *school {
	s := &school{t: t, pages: make([]*page, size), waiting: map[string]bool{}}
	s.x = &Exchange{Epoch: 1, Rules: s, Count: func(Code) {}}
	for i := range size {
		s.load(i)
	}
	s.update()
	return s
}

func (s *school) load(i int) {
	s.loads++
	p := &page{member: fmt.Sprint("m", i), client: fmt.Sprint("c", s.loads), up: &pipe{}, down: &pipe{}, waited: true}
	p.OnMessage = func(_ string, content Content) {
		n, _ := strconv.Atoi(content.Topic)
		l := s.letters[n]
		if _, meant := l.audience[p]; !meant {
			s.t.Fatalf("%s got message %d, which was sent before it came", p.client, n)
		}
		if slices.ContainsFunc(p.got, func(had *letter) bool { return had.from == l.from && had.seq >= l.seq }) {
			s.t.Fatalf("%s got message %d twice, or out of order", p.client, n)
		}
		p.got = append(p.got, l)
	}
	s.pages[i] = p
}

// move gives the lesson to a standby, or else to a relay that knows nothing.
func (s *school) move(warm bool) {
	next := &Exchange{Epoch: s.x.Epoch + 1, Rules: s, Count: func(Code) {}}
	if warm {
		next.Audiences = maps.Clone(s.x.Audiences)
	}
	for _, p := range s.pages {
		p.up, p.down = &pipe{}, &pipe{}
	}
	s.x = next
	s.update()
}

func (s *school) update() {
	var parties []Party
	for _, p := range s.pages {
		if now := (time.Time{}).Add(s.now); p.waited {
			p.came = Coming{now, now}
		}
		p.waited = s.waiting[p.member]
		parties = append(parties, Party{Member: p.member, Client: p.client, Link: cmp.Or[Downlink](p.link, p.down), Heard: true, Came: p.came})
	}
	s.x.Update(time.Time{}.Add(s.now), parties)
	for _, l := range s.letters {
		for p, owed := range l.audience {
			l.audience[p] = owed && slices.Contains(s.pages, p) && s.MayReach(l.from.member, p.member)
		}
	}
}

func (s *school) send(p *page, size int) *letter {
	l := &letter{from: p, seq: len(p.sent) + 1}
	p.Send(s.now, nil, Content{Topic: strconv.Itoa(len(s.letters)), Data: make([]byte, size)}, func(err *Error) {
		l.settled, l.failure = true, err
		for to, owed := range l.audience {
			if owed && err == nil && !slices.Contains(to.got, l) {
				s.t.Fatalf("message %d of %s was confirmed, and %s lacks it", l.seq, p.client, to.client)
			}
		}
	})
	s.letters, p.sent = append(s.letters, l), append(p.sent, l)
	return l
}

func (s *school) run(d time.Duration) {
	for until := s.now + d; s.now < until; s.now += step {
		if s.now%time.Second == 0 {
			s.update()
		}
		for _, p := range s.pages {
			for !p.stalled && len(p.down.values) > 0 {
				value := p.down.take(1)[0]
				if p.old && value[0] == kindRepost {
					value = Repost(s.x.Epoch) // it reads no further
				}
				p.Receive(s.now, up{p.up}, 0, value)
			}
			p.Flush(s.now, up{p.up})
			for !p.mute && len(p.up.values) > 0 {
				value := p.up.take(1)[0]
				if p.old && (value[0] == kindResume || value[0] == kindAges || value[0] == kindOwnAge) {
					continue
				}
				if err := s.x.Receive(time.Time{}.Add(s.now), p.member, value); err != nil {
					s.t.Fatal(err)
				}
			}
			s.fixAudiences(p)
		}
	}
}

func (s *school) fixAudiences(from *page) {
	for _, l := range slices.Backward(from.sent) {
		if l.audience != nil {
			return
		}
		l.audience = map[*page]bool{}
		for _, to := range s.pages {
			if to != from && s.MayReach(from.member, to.member) {
				l.audience[to] = true
			}
		}
	}
}

func TestAMessageReachesItsFirstAudienceAndNobodyElse(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s, random := newSchool(t, 4), rand.New(rand.NewPCG(seed, 0))
			for range 400 {
				i := random.IntN(len(s.pages))
				switch p, draw := s.pages[i], random.IntN(100); {
				case draw < 2:
					s.move(true)
				case draw < 4:
					s.load(i)
				case draw < 6:
					p.up, p.down = &pipe{}, &pipe{}
				case draw < 16:
					s.waiting[p.member] = random.IntN(4) == 0
				case draw < 26:
					p.stalled = !p.stalled
				default:
					s.send(p, []int{10, 1000, MaxData / 2}[random.IntN(3)])
				}
				s.update()
				s.run(step)
			}
			for _, p := range s.pages {
				p.stalled = false
			}
			s.run(5 * time.Second)
			delivered := 0
			for i, p := range s.pages {
				delivered += len(p.got)
				if slices.ContainsFunc(p.sent, func(l *letter) bool { return !l.settled || l.failure != nil }) || len(s.x.mailboxes[i].flight) > 0 {
					t.Errorf("a message of %s did not succeed, or its mailbox did not drain", p.client)
				}
			}
			if delivered == 0 {
				t.Error("nothing was delivered")
			}
		})
	}
}

func TestASenderCarriesTheAudienceToARelayThatKnowsNothing(t *testing.T) {
	for _, afterTheMove := range []bool{false, true} {
		s := newSchool(t, 4)
		s.pages[1].stalled, s.waiting["m2"] = true, true
		s.update()
		l := s.send(s.pages[0], 1)
		if s.run(step); afterTheMove {
			s.run(2 * fixAfter)
			s.move(false)
		}
		clear(s.waiting)
		s.load(3)
		if s.update(); !afterTheMove {
			s.run(step)
			s.move(false)
		}
		s.pages[1].stalled = false
		later := s.send(s.pages[0], 1)
		if s.run(time.Second); !l.settled || l.failure != nil || !slices.Equal(s.pages[2].got, []*letter{later}) {
			t.Errorf("the first is %+v, and the admitted member got %d", l, len(s.pages[2].got))
		}
	}
}

func TestEveryoneInAFullRoomCanBeNamedAndIsReachedThroughAMove(t *testing.T) {
	s := newSchool(t, room.MaxMembers+room.MaxObservers+room.MaxAssistants)
	var everyone []string
	for i, p := range s.pages {
		p.stalled, everyone = i > 0, append(everyone, p.member)
	}
	if err := (Content{}).Check(everyone); err != nil {
		t.Error(err)
	}
	l := s.send(s.pages[0], 1)
	s.run(2 * fixAfter)
	s.move(false)
	for _, p := range s.pages {
		p.stalled = false
	}
	if s.run(time.Second); !l.settled || l.failure != nil {
		t.Errorf("the message is %+v", l)
	}
}

func TestCancelledMessagesDoNotKeepAWindowFull(t *testing.T) {
	s := newSchool(t, 3)
	s.pages[2].stalled = true
	s.send(s.pages[0], MaxData)
	s.run(step)
	s.waiting["m0"] = true
	s.update()
	s.pages[2].stalled = false
	l := s.send(s.pages[1], 1)
	if s.run(time.Second); !l.settled || l.failure != nil {
		t.Errorf("the next message is %+v", l)
	}
}

func TestOneWhoIsHeardAndConfirmsNothingCostsTheOthersNoMessage(t *testing.T) {
	s := newSchool(t, 3)
	sender, deaf := s.pages[0], s.pages[2]
	deaf.stalled = true
	first := s.send(sender, 1)
	if s.run(deafAfter - time.Second); first.settled {
		t.Fatalf("it was given up early: %v", first.failure)
	}
	s.run(3 * time.Second)
	next := s.send(sender, 1)
	s.run(10 * step)
	for _, l := range []*letter{first, next} {
		if l.failure == nil || !slices.Equal(l.failure.Members, []string{deaf.member}) || !slices.Contains(s.pages[1].got, l) {
			t.Errorf("message %d is %+v", l.seq, l)
		}
	}
	deaf.stalled = false
	s.run(10 * step)
	last := s.send(sender, 1)
	if s.run(10 * step); !last.settled || last.failure != nil {
		t.Errorf("after a receipt the next is %+v", last)
	}
}

func TestALargeMessageOnASlowLinkCostsNoLaterOne(t *testing.T) {
	for takes, arrives := range map[time.Duration]bool{deafAfter + 4*time.Second: true, deafAfter + 8*time.Second: false} {
		s := newSchool(t, 2)
		sender, slow := s.pages[0], s.pages[1]
		slow.stalled = true
		large := s.send(sender, MaxData)
		s.run(deafAfter / 2)
		chat := s.send(sender, 1)
		s.run(takes - deafAfter/2)
		slow.stalled = false
		if s.run(time.Second); !large.settled || (large.failure == nil) != arrives || !slices.Contains(slow.got, chat) {
			t.Errorf("after %v the large one has %v, and the later one %v", takes, large.failure, chat.failure)
		}
	}
}

func TestOneWhoNeverConfirmsALargeMessageIsGivenUpToo(t *testing.T) {
	s := newSchool(t, 2)
	s.pages[1].stalled = true
	large := s.send(s.pages[0], MaxData)
	s.run(Lifetime + time.Second)
	next := s.send(s.pages[0], 1)
	s.run(10 * step)
	for _, l := range []*letter{large, next} {
		if l.failure == nil || l.failure.Code != CodeUndelivered {
			t.Errorf("message %d has %v", l.seq, l.failure)
		}
	}
}

func TestTheNextRelaySendsNobodyWhatTheyHave(t *testing.T) {
	s := newSchool(t, 3)
	reader, sender := s.pages[0], s.pages[1]
	s.pages[2].stalled = true
	for range 100 {
		s.send(sender, 100)
	}
	s.run(time.Second)
	s.move(false)
	reader.stalled = true
	s.send(sender, 100)
	if s.run(step); len(reader.got) != 100 || len(reader.down.values) != 1 {
		t.Errorf("it had %d messages, and is sent %d values for one more", len(reader.got), len(reader.down.values))
	}
}

// lastMoment has a relay take a message that one page does not confirm, and die. Member m2 waits.
func lastMoment(t testing.TB, warm bool) (*school, *letter) {
	s := newSchool(t, 4)
	s.pages[1].stalled, s.waiting["m2"] = true, true
	s.run(time.Second)
	l := s.send(s.pages[0], 1)
	s.run(10 * step)
	s.move(warm)
	s.pages[1].stalled = false
	return s, l
}

func TestAMessageOfARelaysLastMomentReachesNoNewcomer(t *testing.T) {
	for _, warm := range []bool{false, true} {
		for _, trip := range []time.Duration{0, 3 * time.Second} {
			s, l := lastMoment(t, warm)
			clear(s.waiting)
			s.load(3)
			s.update()
			sender := s.pages[0]
			s.now += ageStep
			next := s.send(sender, 1)
			sender.Flush(s.now, up{sender.up})
			s.now += trip
			s.run(time.Second)
			for i, want := range [][]*letter{nil, {l, next}, {next}, {next}} {
				if !slices.Equal(s.pages[i].got, want) || !l.settled || l.failure != nil || !next.settled || next.failure != nil {
					t.Errorf("after a trip of %v, page %d has %d messages, of %+v and %+v", trip, i, len(s.pages[i].got), l, next)
				}
			}
		}
	}
}

func TestASenderIsToldOfOneWhoMayHaveComeBeforeItsMessage(t *testing.T) {
	s, l := lastMoment(t, false)
	clear(s.waiting)
	s.update()
	s.pages[2].came.Earliest = time.Time{}
	s.update()
	if s.run(time.Second); l.failure == nil || !slices.Equal(l.failure.Members, []string{"m2"}) {
		t.Errorf("the message is %+v", l)
	}
}

// A relay knows only that a page had begun by now. That was a second after the message, or a second before.
func TestAPagesOwnAgeSparesASenderOnlyWhatThePageWasNotOwed(t *testing.T) {
	for _, test := range []struct {
		name        string
		began, trip time.Duration
		old, named  bool
	}{
		{name: "a later page", began: time.Second},
		{name: "an earlier page", began: -time.Second, named: true},
		{name: "an earlier page whose answer is slow", began: -time.Second, trip: 5 * time.Second, named: true},
		{name: "a later page that cannot answer", began: time.Second, old: true, named: true},
	} {
		s, l := lastMoment(t, false)
		s.load(3)
		p := s.pages[3]
		p.Began, p.old, p.stalled = s.now+test.began, test.old, true
		s.now += 2 * time.Second
		s.update()
		p.came.Earliest = time.Time{}
		s.update()
		s.now += ageStep
		next := s.send(s.pages[0], 1)
		s.run(10 * step)
		for _, value := range p.down.take(1000) {
			p.Receive(s.now, up{p.up}, 0, value)
		}
		p.Flush(s.now, up{p.up})
		s.now, p.stalled = s.now+test.trip, false
		if s.run(time.Second); !l.settled || (l.failure != nil) != test.named || next.failure != nil || !slices.Equal(p.got, []*letter{next}) {
			t.Errorf("%s got %d messages, of %+v and %+v", test.name, len(p.got), l, next)
		}
	}
}

package lesson

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const schoolStep = 500 * time.Millisecond

// school runs one room on an owner, a standby and a store, and keeps its own list of who was there.
type school struct {
	*testing.T
	seed           uint64
	random         *rand.Rand
	now            time.Time
	stored         room.Room
	owner, standby *rig
	storeBackAt    time.Time
	books          map[*rig]room.Hearing // as the store has them
	pupils         []*pupil
	clients        int
}

type pupil struct {
	id, client string // the client is empty while they are away
	silent     bool
	changeAt   time.Time
	lastPacket time.Time
	// The model: their packets, joined across short gaps unless they were sent to wait.
	visits []room.Stay
	barred bool
}

func newSchool(t *testing.T, seed uint64) *school {
	s := &school{T: t, seed: seed, random: rand.New(rand.NewPCG(seed, 1)), books: map[*rig]room.Hearing{}, now: dawn, stored: room.New("maths", dawn)}
	s.stored.Owner, s.stored.Standby, s.stored.Outbox.On = "a", "b", true
	for _, id := range []string{"ann", "bob", "cat"} {
		_ = s.stored.SetMember(id, "", room.Student)
		s.pupils = append(s.pupils, &pupil{id: id})
	}
	s.restartBoth()
	return s
}

func (s *school) relay(name string) *rig {
	r := newRig(name, room.Room{})
	r.SetTime(s.now)
	r.Apply(s.stored.Clone(), protocol.Route{})
	return r
}

func (s *school) restartBoth() {
	s.owner, s.standby = s.relay(s.stored.Owner), s.relay(s.stored.Standby)
}

func (s *school) storeUp() bool { return !s.now.Before(s.storeBackAt) }

func (s *school) write(change func(*room.Room)) {
	if !s.storeUp() {
		return
	}
	before := s.stored.Clone()
	var known room.Known
	for _, book := range s.books {
		known.Entries = append(known.Entries, room.Entry{Hearing: book})
	}
	s.stored.Consult(known)
	change(&s.stored)
	s.stored.Track(&before, s.now)
	s.stored.Revision++
	s.owner.Apply(s.stored.Clone(), protocol.Route{})
	s.standby.Apply(s.stored.Clone(), protocol.Route{})
}

// failOver kills the owner, which comes back empty as the standby. It waits for a warm standby, without which evidence is lost.
func (s *school) failOver() {
	if slices.ContainsFunc(s.standby.sessions, func(guest *Session) bool { return guest.stage < connected }) {
		return
	}
	dead := s.stored.Owner
	s.owner, s.standby = s.standby, newRig(dead, room.Room{})
	s.standby.SetTime(s.now)
	s.write(func(r *room.Room) { r.Promote(r.Standby, r.Epoch+1); r.Former, r.Standby = nil, dead })
	s.owner.Remirror()
}

// gap is clearly shorter or longer than a leave.
func (s *school) gap() time.Duration {
	return time.Duration([]int{1, 2, 5, 10, 20, 25, 70}[s.random.IntN(7)]) * time.Second
}

func (s *school) act(p *pupil) {
	switch here := p.client != "" && !p.silent; {
	case s.now.Before(p.changeAt):
	case !here:
		s.clients++
		p.client, p.silent = cmp.Or(p.client, fmt.Sprint(p.id, "/", s.clients)), false
		p.changeAt = s.now.Add(4*time.Second + s.gap())
	case s.random.IntN(2) == 0:
		p.silent, p.changeAt = true, s.now.Add(s.gap())
	default:
		s.owner.Leave(p.id, p.client)
		p.client, p.changeAt = "", s.now.Add(s.gap())
	}
	if p.client != "" && !p.silent {
		s.sendPacket(p)
	}
}

func (s *school) sendPacket(p *pupil) {
	member, _ := s.stored.Member(p.id)
	if s.owner.sessionOf(p.id) == nil {
		s.write(func(r *room.Room) { r.Observe(s.owner.Presence(), s.now); r.AddClients([]string{p.client}) })
		session := &Session{claims: token.Claims{Member: p.id, Incarnation: member.Incarnation}, client: p.client, mode: mirrored, began: s.now}
		if refusal := s.owner.open(session); refusal != nil {
			s.Fatal(refusal)
		}
		session.channel = &Channel{session: session}
		s.owner.Remirror()
	}
	if p.lastPacket = s.now; member.Waiting {
		return
	}
	now := room.MillisOf(s.now)
	if len(p.visits) == 0 || p.barred || s.now.Sub(p.visits[len(p.visits)-1].Until.Time()) > room.LeaveAfter {
		p.visits, p.barred = append(p.visits, room.Stay{From: now}), false
	}
	p.visits[len(p.visits)-1].Until = now
}

// deliver brings each relay's sessions up to date with the packets.
func (s *school) deliver() {
	for _, r := range []*rig{s.owner, s.standby} {
		for _, p := range s.pupils {
			if session := r.sessionOf(p.id); session != nil {
				if peerOf(r, p.id).silence = s.now.Sub(p.lastPacket); session.stage < connected && p.lastPacket.Equal(s.now) {
					r.Connected(session)
				}
			}
		}
	}
}

func (s *school) disturb(restarts bool) {
	p, justBack := s.pupils[s.random.IntN(len(s.pupils))], s.now.Equal(s.storeBackAt)
	switch dice := s.random.IntN(200); {
	case !s.storeUp():
	case dice < 2 || justBack && dice < 100:
		s.failOver()
	case dice < 4:
		s.storeBackAt = s.now.Add(s.gap())
	case dice < 7:
		member, _ := s.stored.Member(p.id)
		member.Waiting, p.barred = !member.Waiting, true
		s.write(func(r *room.Room) { _ = r.PutMember(member) })
	case dice < 8 && restarts:
		s.restartBoth()
	case dice < 30 || justBack:
		s.write(func(*room.Room) {})
	}
}

// step lets something happen, and then does the relays' upkeep. The owner's write is sometimes late.
func (s *school) step(happen func()) {
	s.now = s.now.Add(schoolStep)
	s.owner.SetTime(s.now)
	s.standby.SetTime(s.now)
	if s.storeUp() {
		s.owner.StoreAnswered(0)
	}
	s.deliver()
	happen()
	s.deliver()
	for _, r := range []*rig{s.owner, s.standby} {
		r.Expect()
		r.Tick()
	}
	for calls := emitted[CallStandby](s.owner); len(calls) > 0; calls = emitted[CallStandby](s.owner) {
		s.owner.actions = nil
		_, _ = s.standby.Host(calls[0].Mirror)
		s.owner.Mirrored(s.stored.Standby, Hosted{Warm: true})
	}
	s.owner.actions, s.standby.actions = nil, nil
	s.deliver()
	p := s.owner.Presence()
	if s.storeUp() && s.now.Sub(dawn)%(2*time.Second) == 0 {
		s.books[s.owner] = p.Hearing
	}
	if due := !slices.Equal(s.stored.Clients, p.Clients) || s.stored.NeedsObserving(p, s.now); due && s.random.IntN(4) > 0 {
		s.write(func(r *room.Room) { r.Clients = p.Clients; r.Observe(p, s.now) })
	}
}

// bills plays five minutes, and returns the stays of each lesson.ended once they agree with the other events.
func (s *school) bills(restarts bool) (billed []room.Stay) {
	for step := range 5 * time.Minute / schoolStep {
		s.step(func() {
			if step > 0 {
				s.disturb(restarts)
			}
			for _, p := range s.pupils {
				s.act(p)
			}
		})
	}
	for range 2 * time.Minute / schoolStep {
		s.step(func() { s.owner.EndAll(nil) })
	}
	var ended room.Millis
	told := map[string][]room.EventType{}
	tell := func(e room.Event, member string, from room.Millis) {
		told[fmt.Sprint(member, from)] = append(told[fmt.Sprint(member, from)], e.Type)
	}
	for _, e := range s.stored.Outbox.Events {
		for _, stay := range e.Stays {
			tell(e, stay.Member, stay.From)
		}
		if e.Type != room.MemberLeft {
			tell(e, e.Member, cmp.Or(e.Started, e.At))
		}
		if e.Type == room.LessonEnded {
			if e.Started < ended {
				s.Errorf("seed %d: a lesson starts at %v, within the one before", s.seed, e.Started.Time().Sub(dawn))
			}
			billed, ended = append(billed, e.Stays...), e.At
		}
	}
	for what, types := range told {
		if got := fmt.Sprint(types); got != "[member.joined member.left lesson.ended]" && got != "[lesson.started lesson.ended report.ready]" {
			s.Errorf("seed %d: %s has the events %s", s.seed, what, got)
		}
	}
	return billed
}

func showStays(stays []room.Stay) (text string) {
	for _, s := range stays {
		text += fmt.Sprintf(" [%v %v %t]", s.From.Time().Sub(dawn).Seconds(), s.Until.Time().Sub(dawn).Seconds(), s.Estimated)
	}
	return text
}

// A restart of both relays loses evidence. Then a bill may be short, but all of it must still be true.
func TestBillsMatchThePacketsThroughMovesOutagesAndBars(t *testing.T) {
	const accuracy = 3000
	for seed := range uint64(120) {
		s, restarts := newSchool(t, seed), seed%3 == 0
		billed := s.bills(restarts)
		if len(billed) < len(s.pupils) {
			t.Fatalf("seed %d: only %d visits are billed", seed, len(billed))
		}
		for _, p := range s.pupils {
			bill := slices.DeleteFunc(slices.Clone(billed), func(b room.Stay) bool { return b.Member != p.id })
			outside := func(stay room.Stay, others []room.Stay) bool {
				return stay.Until-stay.From > accuracy && !slices.ContainsFunc(others, func(o room.Stay) bool { return o.From-accuracy <= stay.From && stay.Until <= o.Until+accuracy })
			}
			wrong := slices.ContainsFunc(bill, func(b room.Stay) bool { return b.Estimated && !restarts || outside(b, p.visits) })
			if wrong || !restarts && slices.ContainsFunc(p.visits, func(v room.Stay) bool { return outside(v, bill) }) {
				t.Errorf("seed %d: %s was there%s\nand is billed%s", seed, p.id, showStays(p.visits), showStays(bill))
			}
		}
	}
}

// attend has the first pupil send packets for a while.
func (s *school) attend(d time.Duration) {
	p := s.pupils[0]
	p.client = p.id + "/1"
	for range d / schoolStep {
		s.step(func() { s.sendPacket(p) })
	}
}

func TestAStandbyEndsASpanWhenTheRoomShuts(t *testing.T) {
	for name, shut := range map[string]func(*room.Room, time.Time){
		"later hours": func(r *room.Room, now time.Time) { r.Opens = now.Add(time.Hour) },
		"the bell":    func(r *room.Room, now time.Time) { r.Closes = now.Add(schoolStep) },
	} {
		s := newSchool(t, 0)
		s.attend(10 * time.Second)
		shutAt, unaware := room.MillisOf(s.now), s.stored.Clone()
		shut(&unaware, s.now)
		s.standby.Apply(unaware, protocol.Route{}) // no word of the owner's follows
		for range 10 * time.Second / schoolStep {
			s.now = s.now.Add(schoolStep)
			s.standby.SetTime(s.now)
			peerOf(s.standby, "ann").silence = 0
			s.standby.Heard()
		}
		if spans := s.standby.Heard().Spans; len(spans) != 1 || !spans[0].Ended || spans[0].Until > shutAt+1000 {
			t.Errorf("%s at %d: it has %+v", name, shutAt, spans)
		}
	}
}

package lesson

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// pair is a stored room with its owner, a, and its standby, b. It drives them by their events alone.
type pair struct {
	t      *testing.T
	a, b   *rig
	stored room.Room
	calls  int // of a's, that have been passed to b
}

func newPair(t *testing.T) *pair {
	p := &pair{t: t, a: newRig("a", room.Room{}), b: newRig("b", room.Room{}), stored: room.New("maths", dawn)}
	p.write(func(r *room.Room) { r.Owner, r.Standby = "a", "b"; _ = r.SetMember("ann", "", room.Student) })
	return p
}

func (p *pair) route() protocol.Route {
	return protocol.Route{Epoch: p.stored.Epoch, Revision: p.stored.Revision, Owner: protocol.Relay{ID: p.stored.Owner}}
}

func (p *pair) write(change func(*room.Room)) {
	change(&p.stored)
	p.stored.Revision++
	p.a.Apply(p.stored.Clone(), p.route())
	p.b.Apply(p.stored.Clone(), p.route())
}

func (p *pair) channel(client string, age time.Duration) *Channel {
	return &Channel{
		Join:   protocol.Join{Client: client, Age: age, Tracks: track.None, Standbys: true, Keeps: true},
		Claims: token.Claims{Room: "maths", Member: "ann", Incarnation: p.stored.Members[0].Incarnation}, Arrived: p.a.now,
	}
}

// join has Ann dial the owner, and the store admit her.
func (p *pair) join(client string, age time.Duration) *Channel {
	c := p.channel(client, age)
	p.a.Join(c)
	p.write(func(r *room.Room) { r.AddClients([]string{c.Client()}) })
	p.a.Admitted(c, Admission{Record: p.stored.Clone(), Route: p.route()})
	return c
}

func (p *pair) mirror() {
	for p.a.wait(0); p.calls < len(emitted[CallStandby](p.a)); p.calls++ {
		hosted, _ := p.b.Host(emitted[CallStandby](p.a)[p.calls].Mirror)
		p.a.Mirrored("b", hosted)
	}
}

func (p *pair) answerTo(sdp string) string {
	offer, err := transport.ParseOffer(sdp)
	if err != nil {
		p.t.Fatal(err)
	}
	answer := transport.Answer{ICE: transport.NewCredentials(), Fingerprint: "sha-256 CD"}
	return answer.Marshal(offer)
}

// connect takes Ann from her dial to a connection with each relay.
func (p *pair) connect() *Channel {
	c := p.join("laptop", time.Minute)
	p.mirror()
	offers := p.a.sent(c, protocol.TypeOffer)
	if len(offers) != 1 || len(offers[0].Standbys) != 1 {
		p.t.Fatalf("want one offer with the standby's part, and got %+v", offers)
	}
	p.a.Receive(c, protocol.Message{
		Type: protocol.TypeAnswer, ID: offers[0].ID, SDP: p.answerTo(offers[0].SDP),
		Standbys: []protocol.StandbySDP{{Relay: "b", SDP: p.answerTo(offers[0].Standbys[0].SDP)}},
	})
	p.mirror()
	p.a.Connected(p.a.sessions[0])
	p.b.Connected(p.b.sessions[0])
	return c
}

func roles(r *rig) (list []Role) {
	for _, change := range emitted[RoleChanged](r) {
		list = append(list, change.To)
	}
	return list
}

func TestAJoinIsMirroredAndOutlastsAMoveAndEndsWithItsRemoval(t *testing.T) {
	p := newPair(t)
	c := p.connect()
	onA, onB := p.a.media.(*fakeMedia), p.b.media.(*fakeMedia)
	if p.a.verdict(c) != "accepted" || len(emitted[Settled](p.a)) != 1 || len(p.b.Presence().Ready) != 1 || onA.carries() != 1 || onB.carries() != 0 {
		t.Fatalf("after the join, the owner has done %+v", p.a.actions)
	}
	p.write(func(r *room.Room) { r.Promote("b", 2) })
	if onA.carries() != 0 || onB.carries() != 1 || onB.peers[0].announced != 2 || len(p.a.sent(c, protocol.TypeRoute)) != 3 {
		t.Errorf("after the move, the relays have %+v and %+v", onA, onB)
	}
	p.write(func(r *room.Room) { r.Former = nil; r.SetStandbys([]string{"a"}) })
	p.write(func(r *room.Room) { r.RemoveMember("ann") })
	if !slices.Equal(roles(p.a), []Role{Active, Spare, Standby, NoRole}) || !slices.Equal(roles(p.b), []Role{Standby, Active, NoRole}) || onB.carries() != 0 {
		t.Errorf("the sessions' roles were %v and %v", roles(p.a), roles(p.b))
	}
	if p.b.wait(keepEmptyFor + upkeepEvery); len(emitted[Forget](p.b)) != 1 || !p.b.Deadline().IsZero() {
		t.Errorf("an empty lesson is kept, and is next due at %v", p.b.Deadline())
	}
}

func TestAStandbyResumesASessionOnlyAsTheStoreAllows(t *testing.T) {
	down := protocol.NewError(protocol.CodeUnavailable, "no store")
	for name, c := range map[string]struct {
		meanwhile func(*pair)
		refusal   *protocol.Error
		want      protocol.Code
	}{
		"it confirms":                    {func(*pair) {}, nil, "accepted"},
		"it is down":                     {func(*pair) {}, down, protocol.CodeUnavailable},
		"the standby has taken over":     {func(p *pair) { p.write(func(r *room.Room) { r.Promote("b", 2) }) }, down, "accepted"},
		"the session ends, so she joins": {func(p *pair) { p.b.EndAll(nil) }, nil, protocol.CodeElsewhere},
	} {
		p := newPair(t)
		p.connect()
		again := p.channel("laptop", time.Hour)
		if again.Join.Connection = "another"; p.b.Resume(again) {
			t.Fatal("a session that is not here is resumed")
		}
		if again.Join.Connection = p.b.sessions[0].id; !p.b.Resume(again) || p.b.verdict(again) != "" {
			t.Fatalf("%s: before the store has answered, it is %q", name, p.b.verdict(again))
		}
		c.meanwhile(p)
		for p.b.verdict(again) == "" && len(emitted[Admit](p.b)) <= 2 {
			p.b.Admitted(again, Admission{p.stored, p.route(), c.refusal})
		}
		if p.b.verdict(again) != c.want {
			t.Errorf("%s: it is %q", name, p.b.verdict(again))
		}
	}
}

func TestAJoinThatTheRoomLeavesMeanwhileOpensNothing(t *testing.T) {
	p := newPair(t)
	c := p.channel("laptop", 0)
	p.a.Join(c)
	p.write(func(r *room.Room) { r.AddClients([]string{c.Client()}) })
	admitted := Admission{Record: p.stored.Clone()}
	if !slices.Contains(p.a.Presence().Clients, c.Client()) {
		t.Error("upkeep would take a client off the list while it joins")
	}
	p.write(func(r *room.Room) { r.Promote("b", 2) })
	if p.a.Admitted(c, admitted); p.a.verdict(c) != protocol.CodeReconnect || p.a.media != nil || len(p.a.Presence().Clients) > 0 {
		t.Errorf("it has done %+v", p.a.actions)
	}
}

// An owner that is cut off would make a new client seem an earlier device than all that have joined since.
func TestARouteThatComesBeforeTheStoresAnswerRaisesNoRevision(t *testing.T) {
	for _, seen := range []protocol.Seen{{}, {Epoch: 1, Revision: 1}} {
		p := newPair(t)
		p.write(func(*room.Room) {})
		c := p.channel("laptop", 0)
		c.Join.Seen = seen
		p.a.Join(c)
		if routes := p.a.sent(c, protocol.TypeRoute); len(routes) != 1 || routes[0].Route.Revision != seen.Revision {
			t.Errorf("a client that has seen %v gets %+v", seen, routes)
		}
	}
}

func TestAMembersJoinsAreLimited(t *testing.T) {
	l, ann := newRig("a", room.Room{}), token.Claims{Member: "ann"}
	allowed := func() (n int) {
		for n < 100 && l.limitJoins(ann) == nil {
			n++
		}
		return n
	}
	burst := allowed()
	l.wait(time.Second)
	if then := allowed(); burst != 20 || then != 4 || l.limitJoins(token.Claims{Member: "ann", Incarnation: "next"}) != nil {
		t.Errorf("%d at once, and %d a second", burst, then)
	}
}

func TestARecordThatComesLateChangesNothing(t *testing.T) {
	p := newPair(t)
	p.connect()
	old, route := p.stored.Clone(), p.route()
	p.write(func(r *room.Room) { r.Promote("b", 2) })
	p.a.Apply(old, route)
	if !slices.Equal(roles(p.a), []Role{Active, Spare}) {
		t.Errorf("the former owner's session was %v", roles(p.a))
	}
}

// No change would wait for such a client, since no former owner's list has it.
func TestATakeoverEndsTheSessionOfAClientThatIsNotListed(t *testing.T) {
	p := newPair(t)
	p.connect()
	p.write(func(r *room.Room) { r.Clients = nil; r.Promote("b", 2) })
	if !slices.Equal(roles(p.b), []Role{Standby, NoRole}) {
		t.Errorf("its session was %v", roles(p.b))
	}
}

package lesson

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// lobby is Bob's page, before its click.
type lobby struct {
	*pair
	channel *Channel
	offer   protocol.Message
	session *Session
	peer    *fakePeer
}

// runningPair has Ann in the lesson with a microphone, and Bob among its members.
func runningPair(t *testing.T) *pair {
	p := newPair(t)
	p.write(func(r *room.Room) { _ = r.SetMember("bob", "", room.Student) })
	c := p.channel("laptop", time.Minute)
	c.Join.Tracks = track.NewLayout(track.Microphone)
	p.admit(c)
	p.a.Hello(c.session, helloTo(p.a.sent(c, protocol.TypeOffer)[0], 100))
	p.mirror()
	return p
}

func (p *pair) admit(c *Channel) {
	c.Arrived = p.a.now
	p.a.Join(c)
	p.write(func(r *room.Room) { r.AddClients([]string{c.Client()}) })
	p.a.Admitted(c, Admission{Record: p.stored.Clone(), Route: p.route()})
	p.mirror()
}

func helloTo(m protocol.Message, ssrc uint32) protocol.Hello {
	offer, _ := transport.ParseOffer(m.SDP)
	answer := transport.Answer{ICE: transport.NewCredentials(), Fingerprint: "sha-256 CD", Sent: []track.Encoding{{SSRC: ssrc}}}
	return protocol.Hello{Password: offer.ICE.Password, SDP: answer.Marshal(offer)}
}

func (p *pair) bobsChannel(client string) *Channel {
	bob, _ := p.stored.Member("bob")
	return &Channel{
		Join:   protocol.Join{Client: client, Tracks: track.NewLayout(track.Microphone), Standbys: true, Socket: 1, Hello: true},
		Claims: token.Claims{Room: "maths", Member: "bob", Incarnation: bob.Incarnation, Expires: dawn.Add(time.Hour)},
	}
}

func (p *pair) prepare(client string, ssrc uint32) lobby {
	c := p.bobsChannel(client)
	offer, refusal := p.a.Prepare(c.Join, c.Claims)
	if refusal != nil {
		p.t.Fatal(refusal)
	}
	s := p.a.prepared[len(p.a.prepared)-1]
	p.a.Hello(s, helloTo(offer, ssrc))
	p.a.Applied(s, 1, nil)
	c.Join.Prepared = offer.Connection
	return lobby{p, c, offer, s, s.media.(*fakePeer)}
}

func TestAPreparedMemberGetsNothingShowsNowhereAndReplacesNoDevice(t *testing.T) {
	p := runningPair(t)
	phone := p.bobsChannel("phone")
	p.admit(phone)
	actions, presence := len(p.a.actions), p.a.Presence()
	b := p.prepare("laptop", 200)
	p.mirror()
	if done := p.a.actions[actions:]; len(done) != 1 || done[0] != countPrepared || !reflect.DeepEqual(presence, p.a.Presence()) {
		t.Errorf("preparing did %+v, and left the presence %+v", done, p.a.Presence())
	}
	p.a.Hello(phone.session, helloTo(p.a.sent(phone, protocol.TypeOffer)[0], 300))
	p.a.wait(time.Second)
	gotLines := slices.ContainsFunc(emitted[SendLines](p.a), func(a SendLines) bool { return a.Peer == b.peer })
	if len(b.offer.Tracks) > 0 || gotLines || b.peer.answered || p.a.verdict(phone) != "accepted" {
		t.Errorf("it was offered %v, got lines: %v, and has media: %v; the phone is %s", b.offer.Tracks, gotLines, b.peer.answered, p.a.verdict(phone))
	}
}

func TestAJoinTakesItsPreparedConnectionOnlyOnceItIsStored(t *testing.T) {
	b := runningPair(t).prepare("laptop", 200)
	b.a.Join(b.channel)
	if b.peer.answered || b.a.sessionOf("bob") != nil {
		t.Fatal("it entered before the store had answered")
	}
	b.write(func(r *room.Room) { r.AddClients([]string{b.channel.Client()}) })
	b.a.Admitted(b.channel, Admission{Record: b.stored.Clone(), Route: b.route()})
	welcomes := b.a.sent(b.channel, protocol.TypeWelcome)
	gotAnn := slices.ContainsFunc(emitted[SendLines](b.a), func(a SendLines) bool { return a.Peer == b.peer && a.Lines[0].Member == "ann" })
	if len(welcomes) != 1 || welcomes[0].Connection != b.offer.Connection || !b.peer.answered || !gotAnn {
		t.Errorf("welcomed with %+v; has media: %v; got Ann's m-line at once: %v", welcomes, b.peer.answered, gotAnn)
	}
	for _, early := range []bool{true, false} {
		if len(b.peer.views) != 1 || b.peer.views[0].SSRC != 100 || b.peer.views[0].Early != early {
			t.Errorf("it is sent %+v, want Ann's audio, early: %v", b.peer.views, early)
		}
		b.a.Applied(b.session, 2, nil)
	}
}

func TestWhatVoidsATokenEndsItsPreparedConnectionAndBarsAnother(t *testing.T) {
	for name, void := range map[string]func(lobby){
		"a removal": func(b lobby) { b.write(func(r *room.Room) { r.RemoveMember("bob") }) },
		"a namesake": func(b lobby) {
			b.write(func(r *room.Room) { r.RemoveMember("bob"); _ = r.SetMember("bob", "", room.Student) })
		},
		"a deletion":       func(b lobby) { b.write(func(r *room.Room) { r.Closed = true }) },
		"the closing time": func(b lobby) { b.write(func(r *room.Room) { r.Closes = dawn }) },
		"a later opening":  func(b lobby) { b.write(func(r *room.Room) { r.Opens = dawn.Add(time.Hour) }) },
		"its expiry":       func(b lobby) { b.a.SetTime(dawn.Add(time.Hour)); b.a.Tick() },
		"a move":           func(b lobby) { b.write(func(r *room.Room) { r.Promote("b", 2) }) },
		"the lesson's end": func(b lobby) { b.a.Leave("ann", "ann/laptop") },
	} {
		b := runningPair(t).prepare("laptop", 200)
		void(b)
		if _, refusal := b.a.Prepare(b.channel.Join, b.channel.Claims); refusal == nil || !b.peer.closed || len(emitted[Discarded](b.a)) != 1 {
			t.Errorf("after %s, the connection is closed: %v, and another is refused with %v", name, b.peer.closed, refusal)
		}
	}
}

func TestAStaleOwnerLetsNobodyInOnAPreparedConnection(t *testing.T) {
	b := runningPair(t).prepare("laptop", 200)
	b.a.Join(b.channel)
	b.a.Admitted(b.channel, Admission{Refusal: protocol.NewError(protocol.CodeRemoved, "")})
	if verdict := b.a.verdict(b.channel); verdict != protocol.CodeRemoved || b.peer.answered || len(b.a.sent(b.channel, protocol.TypeRoster)) > 0 {
		t.Errorf("the join was %s, and has media: %v", verdict, b.peer.answered)
	}
}

func TestAPreparedMemberWhoMustWaitLearnsOfNobody(t *testing.T) {
	b := runningPair(t).prepare("laptop", 200)
	b.write(func(r *room.Room) { r.Members[1].Waiting = true })
	b.admit(b.channel)
	gotLines := slices.ContainsFunc(emitted[SendLines](b.a), func(a SendLines) bool { return a.Peer == b.peer })
	if people := b.a.sent(b.channel, protocol.TypeRoster)[0].People; len(people) != 1 || gotLines || !slices.Equal(b.peer.access.Hidden, []string{"ann"}) {
		t.Errorf("shown %+v, with the access %+v; got lines: %v", people, b.peer.access, gotLines)
	}
}

func TestAJoinDoesWithoutAPreparedConnectionThatIsUnfit(t *testing.T) {
	for name, spoil := range map[string]func(lobby){
		"has no hello":       func(b lobby) { b.session.preparedAnswer = "" },
		"has other features": func(b lobby) { b.channel.Join.Features.AV1 = true },
		"has failed":         func(b lobby) { b.a.Failed(b.session, transport.ErrMisfit) },
		"is silent":          func(b lobby) { b.peer.silence = time.Minute },
	} {
		b := runningPair(t).prepare("laptop", 200)
		spoil(b)
		b.admit(b.channel)
		if b.a.verdict(b.channel) != "accepted" || b.channel.session == b.session || !b.peer.closed {
			t.Errorf("with one that %s, the join was %s, and it is closed: %v", name, b.a.verdict(b.channel), b.peer.closed)
		}
	}
	b := runningPair(t).prepare("laptop", 100) // Ann's SSRC
	if b.admit(b.channel); b.a.verdict(b.channel) != protocol.CodeReconnect || b.a.sessionOf("bob") != nil || !b.peer.closed {
		t.Errorf("with a taken SSRC, the join was %s", b.a.verdict(b.channel))
	}
}

func TestAMemberHasFewPreparedConnectionsAndTheyUseUpNoJoins(t *testing.T) {
	p := runningPair(t)
	var last lobby
	for i := range JoinBurst {
		last = p.prepare(fmt.Sprint("tab", i), 200)
	}
	if _, refusal := p.a.Prepare(last.channel.Join, last.channel.Claims); refusal == nil || len(p.a.prepared) != preparedPerMember {
		t.Errorf("it has %d, and one more is refused with %v", len(p.a.prepared), refusal)
	}
	if p.admit(last.channel); last.channel.session != last.session {
		t.Errorf("the join was %s", p.a.verdict(last.channel))
	}
}

func TestAHelloCountsOnceAndOnlyWithTheOffersPassword(t *testing.T) {
	p := runningPair(t)
	c := p.bobsChannel("laptop")
	p.admit(c)
	offer, peer := p.a.sent(c, protocol.TypeOffer)[0], c.session.media.(*fakePeer)
	hello := helloTo(offer, 200)
	if p.a.Hello(c.session, protocol.Hello{Password: "a guess", SDP: hello.SDP}); peer.answered {
		t.Fatal("a stranger has answered for the member")
	}
	p.a.Hello(c.session, hello)
	p.a.HelloOf("bob", helloTo(offer, 300))
	if published, _ := c.session.party.Tracks(); !peer.answered || !slices.Equal(track.SSRCs(published), []uint32{200}) {
		t.Fatalf("it publishes %+v", published)
	}
	p.a.Receive(c, protocol.Message{
		Type: protocol.TypeAnswer, ID: offer.ID, SDP: hello.SDP, Standbys: []protocol.StandbySDP{{Relay: "b", SDP: p.answerTo(offer.Standbys[0].SDP)}},
	})
	if p.mirror(); p.a.verdict(c) != "accepted" || !p.b.sessionOf("bob").party.Answered() {
		t.Errorf("after the socket's own answer, the join is %s", p.a.verdict(c))
	}
}

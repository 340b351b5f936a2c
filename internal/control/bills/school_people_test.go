package bills_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

const (
	consentTimeout = transport.ConsentTimeout
	// checksEvery is how often an idle connection carries a packet.
	checksEvery = 2500 * time.Millisecond
	// triesFor is how long a client waits for its media before it dials again.
	triesFor = 10 * time.Second
)

// person is a member, or the recorder, with their one page.
type person struct {
	*school
	id       string
	claims   token.Claims
	changeAt time.Time
	page
}

type page struct {
	client string // empty while they are away
	opened time.Time
	seen   protocol.Seen
	// direct says that it uses no standby, and silent that its lid is shut.
	direct, silent bool
	// blocked, unless nil, gets its signalling and none of its media.
	blocked *node
	// gotIn, unless nil, is the record under which it first connected at an owner.
	gotIn *state

	channel *lesson.Channel
	at      *node // that has accepted the channel
	last    *node // likewise, even if that has closed
	dialled time.Time
}

func (p *person) key() string { return room.ClientKey(p.id, p.client) }

func (p *person) reaches(n *node) bool {
	isConfined := p.last != nil && p.last.isCut() && p.last.keepsClass
	return !p.silent && n.keeper != nil && (isConfined && n == p.last || !isConfined && !n.isCut())
}

func (p *person) peerAt(n *node) *peer {
	if i := slices.IndexFunc(n.peers, func(each *peer) bool { return each.client == p.key() && !each.closed }); i >= 0 {
		return n.peers[i]
	}
	return nil
}

func (p *person) act() {
	if p.id == room.RecorderID {
		p.claim()
	} else {
		p.decide()
	}
	if p.client == "" {
		return
	}
	if p.at != nil {
		if own := p.peerAt(p.at); own == nil || !p.reaches(p.at) && p.oneIn(3) || !own.up && time.Since(p.dialled) > triesFor {
			p.hangUp()
		}
	}
	p.followMove()
	if p.client != "" && p.at == nil && p.oneIn(2) {
		p.dial()
	}
	for _, n := range p.nodes {
		p.sendPacket(n)
	}
}

func (p *person) decide() {
	switch isHere := p.client != "" && !p.silent; {
	case !p.isBusy():
		p.leave()
	case time.Now().Before(p.changeAt):
	case p.silent && p.oneIn(2):
		p.note(p.id, "is back")
		p.silent, p.changeAt = false, time.Now().Add(4*time.Second+p.gap())
	case !isHere:
		p.come()
	case p.oneIn(3):
		p.note(p.id, "falls silent")
		p.silent, p.changeAt = true, time.Now().Add(p.gap())
	default:
		p.leave()
		p.changeAt = time.Now().Add(pick(p.school, 0, p.gap(), p.gap()))
	}
}

func (p *person) come() {
	p.hangUp()
	if p.claims = cmp.Or(p.backend.token(p.id), p.claims); p.claims.Member == "" {
		return
	}
	p.openPage()
	if p.faulty && p.oneIn(8) {
		p.blocked = p.node(p.stored().Owner)
	}
	p.direct, p.changeAt = p.oneIn(6), time.Now().Add(4*time.Second+2*p.gap())
	p.note(p.id, "comes; direct:", p.direct, "blocked:", p.blocked != nil)
}

func (p *person) openPage() {
	p.page = page{client: fmt.Sprint("c", p.step), opened: time.Now(), seen: protocol.Seen{First: true}, last: p.last}
}

// claim has the recorder ask each relay for work, and give up a join that does not work.
func (p *person) claim() {
	if p.client != "" && p.at == nil && time.Since(p.dialled) > triesFor {
		p.leave()
	}
	for _, n := range p.nodes {
		if p.client == "" && n.owns() && !n.isCut() {
			if p.claims = p.backend.claim(n); p.claims.Member != "" {
				p.openPage()
				p.last, p.dialled = nil, time.Now()
			}
		}
	}
}

func (p *person) leave() {
	if p.client == "" {
		return
	}
	p.note(p.id, "leaves")
	for _, n := range p.nodes {
		if n == p.at && p.reaches(n) {
			if own := p.peerAt(n); own != nil && own.up {
				p.truth.hear(p, n, true)
			}
			n.with(func(l *lesson.Lesson) {
				l.Receive(p.channel, protocol.Message{Type: protocol.TypeLeave, Epoch: p.seen.Epoch})
			})
		} else if p.reaches(n) && p.peerAt(n) != nil {
			n.with(func(l *lesson.Lesson) { l.Leave(p.id, p.key()) })
		}
	}
	p.hangUp()
	p.page = page{last: p.last}
}

func (p *person) hangUp() {
	if c := p.channel; p.at != nil {
		p.at.with(func(l *lesson.Lesson) { l.Closed(c) })
	}
	p.channel, p.at = nil, nil
}

func (p *person) newChannel(connection string) *lesson.Channel {
	p.channel = &lesson.Channel{Claims: p.claims, Arrived: time.Now(), Key: lesson.CurrentKey, Carrier: p, Join: protocol.Join{
		Client: p.client, Age: time.Since(p.opened), Seen: p.seen, Tracks: track.None, Standbys: !p.direct, Keeps: !p.direct, Connection: connection,
	}}
	return p.channel
}

// followMove goes on with a connection that an owner has.
func (p *person) followMove() {
	for _, n := range p.nodes {
		own := p.peerAt(n)
		if own == nil || !own.up || !n.owns() || !p.reaches(n) || n == p.at || n.held.Epoch < p.seen.Epoch || p.direct {
			continue
		}
		p.hangUp()
		n.with(func(l *lesson.Lesson) { l.Resume(p.newChannel(own.id)) })
		if n.carryOut(); p.at == n {
			n.with(func(l *lesson.Lesson) {
				l.Receive(p.channel, protocol.Message{Type: protocol.TypeSwitched, Epoch: n.held.Epoch})
			})
		}
	}
}

func (p *person) dial() {
	able := slices.DeleteFunc(slices.Clone(p.nodes), func(n *node) bool { return !p.reaches(n) })
	if len(able) == 0 {
		return
	}
	n := pick(p.school, able...)
	if owner := p.node(p.stored().Owner); slices.Contains(able, owner) {
		n = owner
	}
	n.open()
	n.with(func(l *lesson.Lesson) { l.Join(p.newChannel("")) })
	n.carryOut()
}

func (p *person) accepted(c *lesson.Channel, n *node) {
	if c == p.channel {
		p.at, p.last, p.dialled, p.seen.First = n, n, time.Now(), false
	}
}

func (p *person) receive(c *lesson.Channel, m protocol.Message) {
	if c == p.channel && !p.silent && m.Type == protocol.TypeToken {
		p.must(json.Unmarshal([]byte(m.Token), &p.claims))
	}
	if c == p.channel && !p.silent && m.Route != nil && !p.seen.After(*m.Route) {
		p.seen.Epoch, p.seen.Revision = m.Route.Epoch, m.Route.Revision
	}
}

func (p *person) hungUp(c *lesson.Channel, reason *protocol.Error) {
	if c != p.channel {
		return
	}
	if p.channel, p.at = nil, nil; reason != nil && reason.Final && !p.silent {
		p.note(p.id, "is told", reason.Code)
		p.page, p.changeAt = page{last: p.last}, time.Now().Add(pick(p.school, time.Second, p.gap()))
	}
}

// sendPacket sends media to the relay that the page uses, and checks to the others.
func (p *person) sendPacket(n *node) {
	own := p.peerAt(n)
	switch {
	case own == nil || !p.reaches(n) || n == p.blocked || own.heardAt.Equal(time.Now()):
		return
	case own.up && n != p.at && own.Silence() < checksEvery, !own.up && p.at == nil:
		return
	}
	if own.heardAt = time.Now(); n.owns() {
		p.noteOwner(n)
	}
	if !own.up {
		own.up = true
		n.with(func(l *lesson.Lesson) { l.Connected(own.session) })
	}
	if p.truth.hear(p, n, false); n == p.at {
		n.with(func(l *lesson.Lesson) { l.Receive(p.channel, protocol.Message{Type: protocol.TypePing}) })
	}
}

// noteOwner follows each packet that an owner hears.
func (p *person) noteOwner(n *node) {
	if p.gotIn = cmp.Or(p.gotIn, n.held); n.held.Ended > p.gotIn.Ended {
		p.truth.outlasted = append(p.truth.outlasted, fmt.Sprint(p.id, " at ", time.Since(p.start)))
	}
}

type fakeMedia struct{ node *node }

func (m fakeMedia) OpenPeer(s *lesson.Session, member string, _ bool) (lesson.Peer, error) {
	n, p := m.node, &peer{session: s, heardAt: time.Now()}
	if i := slices.IndexFunc(n.guests, func(g lesson.Guest) bool { return g.Claims.Member == member }); i >= 0 {
		p.client = n.guests[i].Client
	} else {
		p.client = n.people[slices.IndexFunc(n.people, func(p *person) bool { return p.id == member })].key()
	}
	n.peers = append(n.peers, p)
	return p, nil
}

func (fakeMedia) SetBudget(media.Budget) {}
func (fakeMedia) Activate()              {}
func (fakeMedia) Deactivate(string)      {}
func (fakeMedia) Shard() int             { return 0 }
func (fakeMedia) Close()                 {}

// peer is a relay's end of a media connection.
type peer struct {
	session    *lesson.Session
	id, client string
	up, closed bool
	heardAt    time.Time
}

var relayOffer = transport.Offer{ICE: transport.NewCredentials(), Fingerprint: "sha-256 AB", Candidates: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:9")}}

func (p *peer) Close()                 { p.closed = true }
func (p *peer) Silence() time.Duration { return time.Since(p.heardAt) }
func (p *peer) Contact() (reach.Contact, bool) {
	return reach.Contact{SinceAny: p.Silence(), SinceFeedback: p.Silence()}, p.up
}
func (p *peer) Stats() (media.PeerStats, bool)                              { return media.PeerStats{}, p.up }
func (*peer) Transport() transport.Offer                                    { return relayOffer }
func (*peer) Connect(*transport.Answer, []track.Track, []track.Track) error { return nil }
func (*peer) AddTracks(_, _ []track.Track)                                  {}
func (*peer) SetTutor(bool)                                                 {}
func (*peer) SetAccess(media.Access)                                        {}
func (*peer) SetOff([]track.Source)                                         {}
func (*peer) SetViews([]track.View)                                         {}
func (*peer) SetLinks(int, media.Downlink)                                  {}
func (*peer) SetClientICE(transport.Credentials)                            {}
func (*peer) Announce(uint64)                                               {}
func (*peer) Probe()                                                        {}
func (*peer) SendMessageValue([]byte)                                       {}
func (*peer) CancelMessageValues([]byte)                                    {}
func (*peer) MarkFinal()                                                    {}
func (*peer) SinceMedia() time.Duration                                     { return 0 }
func (*peer) Unreached(time.Duration) bool                                  { return false }
func (*peer) Narrow() bool                                                  { return false }
func (*peer) HasChannel() bool                                              { return false }
func (*peer) TakeBondRequest() bool                                         { return false }
func (*peer) Downlink() (media.Downlink, bool)                              { return media.Downlink{}, false }

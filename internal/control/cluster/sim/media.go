package sim

import (
	"errors"
	"net/netip"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// This file models the packet path: whether a connection is up, and when it last carried anything.

// announceFor is how long a connection's reports name its epoch.
const announceFor = 5 * time.Second

var (
	errPathLost = errors.New("the client's media path is silent")
	relayOffer  = transport.Offer{
		ICE: transport.NewCredentials(), Fingerprint: "sha-256 AB", Candidates: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:9")},
	}
)

// mediaRoom is a lesson.Media.
type mediaRoom struct {
	host   *host
	active bool
	budget media.Budget
	peers  []*peer
}

func (h *host) openMedia(config lesson.MediaConfig) lesson.Media {
	h.media = &mediaRoom{host: h, active: !config.Standby, budget: config.Budget}
	return h.media
}

func (m *mediaRoom) OpenPeer(s *lesson.Session, member string, _ bool) (lesson.Peer, error) {
	p := &peer{room: m, session: s, member: member, heardAt: m.host.p.w.now}
	m.peers = append(m.peers, p)
	p.expire()
	return p, nil
}

func (m *mediaRoom) Activate() {
	m.active = true
	for _, p := range m.peers {
		p.start()
	}
}

func (m *mediaRoom) Deactivate(string) {
	m.active = false
	for _, p := range m.peers {
		p.startedAt, p.fedBackAt, p.epoch = 0, 0, 0
	}
}

func (m *mediaRoom) Close()                   { m.active = false }
func (m *mediaRoom) SetBudget(b media.Budget) { m.budget = b }
func (*mediaRoom) Shard() int                 { return 0 }

// peer is a lesson.Peer: the relay's end of a connection. Either end may close without the other's knowledge.
type peer struct {
	room       *mediaRoom
	session    *lesson.Session
	member     string
	remote     *connection // nil until a client has taken its offer
	answered   bool
	up, closed bool
	epoch      uint64 // to announce
	monitor    reach.Monitor

	startedAt, fedBackAt time.Duration // zero while it carries no media
	heardAt, repliedAt   time.Duration
	replies              uint64
}

func (p *peer) process() *process  { return p.room.host.p }
func (p *peer) now() time.Duration { return p.process().w.now }

// passes reports whether packets get to the client and back just now.
func (p *peer) passes() bool {
	relay := p.process()
	return !p.closed && p.remote != nil && !p.remote.closed && p.remote.client.reaches(relay) && relay.stuckAt == 0
}

func (p *peer) works() bool { return p.up && p.passes() }

// Connect begins the handshakes. One in twenty loses a packet.
func (p *peer) Connect(*transport.Answer, []track.Track, []track.Track) error {
	w := p.process().w
	takes := w.between(50*ms, 250*ms)
	if w.chance(0.05) {
		takes += w.between(200*ms, time.Second)
	}
	p.answered = true
	p.process().after(takes, p.shakeHands)
	return nil
}

func (p *peer) shakeHands() {
	if p.passes() {
		p.up, p.heardAt = true, p.now()
		p.start()
		p.room.host.step(func(l *lesson.Lesson) { l.Connected(p.session) })
		p.remote.up()
	} else if !p.closed {
		p.process().after(100*ms, p.shakeHands)
	}
}

func (p *peer) start() {
	if p.process().packets += startPackets; p.up && p.room.active {
		p.startedAt, p.fedBackAt = p.now(), p.now()
	}
}

// expire fails the connection once it has been silent for too long.
func (p *peer) expire() {
	if left := transport.ConsentTimeout - p.Silence(); left > 0 {
		p.process().after(left, p.expire)
	} else if !p.closed {
		p.room.host.step(func(l *lesson.Lesson) { l.Failed(p.session, errPathLost) })
	}
}

func (p *peer) Probe() {
	relay := p.process()
	if relay.packets++; p.works() && relay.queue < replyWithin {
		relay.after(relay.queue+2*p.remote.client.delay, func() {
			if p.works() {
				p.replies, p.repliedAt, p.heardAt = p.replies+1, p.now(), p.now()
			}
		})
	}
}

func (p *peer) Contact() (reach.Contact, bool) {
	const uptime = time.Hour // a time of zero is long ago
	since := func(at time.Duration) time.Duration {
		if at == 0 {
			return uptime
		}
		return p.now() - at
	}
	var roundTrip time.Duration
	if p.replies > 0 {
		roundTrip = 2 * (p.remote.client.delay + (p.remote.client.at - p.process().at).Abs())
	}
	return reach.Contact{
		RoundTrip: roundTrip, Queue: p.process().reportedQueue(), Losing: p.remote != nil && p.remote.client.loss > 0 || p.now() < p.process().losingUntil,
		SinceFeedback: since(p.fedBackAt), SinceAny: since(max(p.fedBackAt, p.repliedAt)), SinceMove: uptime, Replies: p.replies,
	}, p.fedBackAt != 0
}

func (p *peer) address() reach.Address {
	if p.remote == nil {
		return reach.Address{}
	}
	return p.remote.client.address
}

func (p *peer) Close()                           { p.closed = true }
func (p *peer) MarkFinal()                       {}
func (p *peer) Announce(epoch uint64)            { p.epoch = epoch }
func (p *peer) Silence() time.Duration           { return p.now() - p.heardAt }
func (p *peer) Unreached(age time.Duration) bool { return p.answered && !p.up && p.Silence() >= age }
func (*peer) Transport() transport.Offer         { return relayOffer }
func (*peer) Downlink() (media.Downlink, bool)   { return media.Downlink{}, false }
func (*peer) Narrow() bool                       { return false }
func (*peer) TakeBondRequest() bool              { return false }
func (*peer) SetClientICE(transport.Credentials) {}
func (*peer) SinceMedia() time.Duration          { return 0 }
func (*peer) SendMessageValue([]byte)            {}
func (*peer) CancelMessageValues([]byte)         {}
func (*peer) HasChannel() bool                   { return false }
func (*peer) SetAccess(media.Access)             {}
func (*peer) SetTutor(bool)                      {}
func (*peer) AddTracks(_, _ []track.Track)       {}
func (*peer) SetOff([]track.Source)              {}
func (*peer) SetViews([]track.View)              {}
func (*peer) SetLinks(int, media.Downlink)       {}

func (p *peer) Stats() (media.PeerStats, bool) {
	if p.startedAt == 0 {
		return media.PeerStats{}, false
	}
	return media.PeerStats{Resends: 1, Loss: p.remote.client.loss}, true
}

// feedBack takes the client's report. Behind a limited card, media is thin, and its first packets must get through the queue.
func (p *peer) feedBack() {
	relay := p.process()
	if relay.packetLimit == 0 || p.now()-p.fedBackAt >= thinReportEvery && p.now()-p.startedAt > relay.queue && !relay.w.chance(relay.dropShare) {
		p.fedBackAt = p.now()
	}
}

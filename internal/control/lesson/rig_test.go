package lesson

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/control/negotiate"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

const icePassword = "only-in-the-offer"

const mediaLifetime = 3500 * time.Millisecond

var dawn = time.Date(2027, 1, 4, 9, 0, 0, 0, time.UTC)

// rig is a lesson in virtual time, with all its actions so far.
type rig struct {
	*Lesson
	actions []Action
	ids     int
}

func newRig(relay string, record room.Room) *rig {
	r := &rig{}
	r.Lesson = New(Config{
		Room: "maths", Relay: relay, Credentials: r, Random: rand.New(rand.NewPCG(1, 1)), MediaLifetime: mediaLifetime,
		TimeOfDay: func() time.Time { return r.now },
		Emit:      func(a Action) { r.actions = append(r.actions, a) },
		OpenMedia: func(config MediaConfig) Media { return &fakeMedia{active: !config.Standby} },
	}, dawn)
	r.record = record
	return r
}

// wait lets time pass, with a Tick at each deadline.
func (r *rig) wait(d time.Duration) {
	until := r.now.Add(d)
	for at := r.Deadline(); !at.IsZero() && !at.After(until); at = r.Deadline() {
		if at.After(r.now) {
			r.SetTime(at)
		}
		r.Tick()
	}
	r.SetTime(until)
}

// put gives a member a session with a channel, without a join.
func (r *rig) put(member string, mode mode) *Session {
	s := &Session{
		role: Standby, mode: mode, claims: token.Claims{Member: member}, client: member + "/laptop", identity: r.record.Identity,
		media: &fakePeer{}, party: r.offers.Join(negotiate.Config{Member: member}), negotiation: newNegotiation(0),
	}
	s.channel, r.sessions = &Channel{session: s}, append(r.sessions, s)
	return s
}

// emitted lists the actions of one type.
func emitted[T Action](r *rig) (list []T) {
	for _, a := range r.actions {
		if a, ok := a.(T); ok {
			list = append(list, a)
		}
	}
	return list
}

// sent lists the messages of one type on a channel.
func (r *rig) sent(c *Channel, kind protocol.Type) (list []protocol.Message) {
	for _, a := range emitted[Send](r) {
		if a.Channel == c && a.Message.Type == kind {
			list = append(list, a.Message)
		}
	}
	return list
}

// verdict is "accepted", a refusal's or an end's code, or empty while the channel waits.
func (r *rig) verdict(c *Channel) (verdict protocol.Code) {
	for _, a := range r.actions {
		if a == (Accept{c}) {
			verdict = "accepted"
		} else if refuse, ok := a.(Refuse); ok && refuse.Channel == c {
			verdict = refuse.Reason.Code
		} else if end, ok := a.(HangUp); ok && end.Channel == c && end.Reason != nil {
			verdict = end.Reason.Code
		}
	}
	return verdict
}

func (r *rig) SessionID() string                    { r.ids++; return fmt.Sprint(r.config.Relay, r.ids) }
func (*rig) ICEServers(string) []protocol.ICEServer { return nil }

// Renew gives the claims as JSON, and only for a client that was readmitted.
func (*rig) Renew(c token.Claims, outdated bool) (string, token.Claims) {
	if !outdated || c.Readmitted.Client == "" {
		return "", c
	}
	text, _ := json.Marshal(c)
	return string(text), c
}

// lastClaims are those of the token that a channel's client now has.
func (r *rig) lastClaims(c *Channel) token.Claims {
	claims := c.Claims
	for _, m := range r.sent(c, protocol.TypeToken) {
		_ = json.Unmarshal([]byte(m.Token), &claims)
	}
	return claims
}

type fakeMedia struct {
	active bool
	peers  []*fakePeer
}

func (m *fakeMedia) OpenPeer(*Session, string, bool) (Peer, error) {
	m.peers = append(m.peers, &fakePeer{})
	return m.peers[len(m.peers)-1], nil
}

func (m *fakeMedia) Activate()            { m.active = true }
func (m *fakeMedia) Deactivate(string)    { m.active = false }
func (m *fakeMedia) Close()               { m.active = false }
func (*fakeMedia) SetBudget(media.Budget) {}
func (*fakeMedia) Shard() int             { return 0 }

// carries counts the peers that would be sent media.
func (m *fakeMedia) carries() int {
	if !m.active {
		return 0
	}
	return len(slices.DeleteFunc(slices.Clone(m.peers), func(p *fakePeer) bool { return p.closed }))
}

type fakePeer struct {
	final     bool
	contact   reach.Contact
	carried   bool
	closed    bool
	answered  bool
	announced uint64
	views     []track.View
	access    media.Access
	silence   time.Duration
	downlink  media.Downlink
	stats     media.PeerStats
	noChannel bool
	values    [][]byte // of messages, on their way
}

func (*fakePeer) Transport() transport.Offer {
	return transport.Offer{
		ICE: transport.Credentials{Ufrag: "relay", Password: icePassword}, Fingerprint: "sha-256 AB", Candidates: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:9")},
	}
}

func (p *fakePeer) Connect(_ *transport.Answer, _, _ []track.Track) error {
	p.answered = true
	return nil
}

func (p *fakePeer) Close()                           { p.closed = true }
func (p *fakePeer) MarkFinal()                       { p.final = true }
func (p *fakePeer) Announce(epoch uint64)            { p.announced = epoch }
func (p *fakePeer) Downlink() (media.Downlink, bool) { return p.downlink, true }
func (p *fakePeer) SetAccess(access media.Access)    { p.access = access }
func (*fakePeer) AddTracks(_, _ []track.Track)       {}
func (*fakePeer) SetTutor(bool)                      {}
func (*fakePeer) SetOff([]track.Source)              {}
func (p *fakePeer) SetViews(views []track.View)      { p.views = views }
func (*fakePeer) SetLinks(int, media.Downlink)       {}
func (*fakePeer) Probe()                             {}
func (p *fakePeer) Contact() (reach.Contact, bool)   { return p.contact, p.carried }
func (p *fakePeer) Silence() time.Duration           { return p.silence }
func (*fakePeer) Unreached(time.Duration) bool       { return false }
func (p *fakePeer) HasChannel() bool                 { return !p.noChannel }
func (*fakePeer) TakeBondRequest() bool              { return false }
func (*fakePeer) SetClientICE(transport.Credentials) {}
func (*fakePeer) Narrow() bool                       { return false }
func (*fakePeer) SinceMedia() time.Duration          { return 0 }
func (p *fakePeer) Stats() (media.PeerStats, bool) {
	stats := p.stats
	stats.Downlink = new(p.downlink)
	return stats, true
}

package lesson

import (
	"errors"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/control/message"
	"github.com/brightbay/brightrelay/internal/control/negotiate"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

// repliesWithin spans a long round trip, and many lost probes.
const repliesWithin = time.Second

// Mirror is an owner's list of the clients for whom a standby should keep sessions.
type Mirror struct {
	Room  string `json:"room"`
	Epoch uint64 `json:"epoch"`
	// Revision is that of the owner's record, which the standby must have first. HasRecord says that it has had it.
	Revision  int64 `json:"revision,omitempty"`
	HasRecord bool  `json:"-"`
	// CanWait says that it only repeats a call, or brings an estimate. Another follows if it fails.
	CanWait bool `json:"-"`
	// Serial orders the lists of one Run of the lesson on the owner.
	Run    uint64  `json:"run"`
	Serial uint64  `json:"serial"`
	Guests []Guest `json:"guests,omitempty"`
	// NoRED says that a member, who may be no guest, cannot play redundant audio. NoAV1 says the same of that codec.
	NoRED bool `json:"no_red,omitempty"`
	NoAV1 bool `json:"no_av1,omitempty"`
	// KeptAV1 has, by member, the encodings that NoAV1 does not apply to.
	KeptAV1 map[string]track.Needs `json:"kept_av1,omitempty"`
	// Tutors count as present. It is nil unless the room needs one.
	Tutors []string `json:"tutors,omitzero"`
	// Hearing lets the standby bill what the owner has not stored.
	Hearing room.Hearing `json:"hearing,omitzero"`
	// Audiences say, by client, whom its messages so far are for.
	Audiences map[string]message.Audience `json:"audiences,omitempty"`
	Comings   *Comings                    `json:"comings,omitempty"`
}

// Guest is one of those clients.
type Guest struct {
	Claims token.Claims  `json:"claims"`
	Client string        `json:"client"`
	Age    time.Duration `json:"age"`
	// Connection is its session on the owner.
	Connection string `json:"connection,omitempty"`
	// Unconnected says that its media has yet to connect there. So the standby's own connection shows no attendance.
	Unconnected bool `json:"unconnected,omitempty"`
	// Dialled is the time since a channel of the client last reached the owner.
	Dialled  time.Duration     `json:"dialled"`
	State    protocol.State    `json:"state,omitzero"`
	Tracks   track.Layout      `json:"tracks,omitempty"`
	Features protocol.Features `json:"features,omitzero"`
	Keeps    bool              `json:"keeps,omitempty"`
	// Heeded is nil from an owner of 0.6, for a client that has never said its state.
	Heeded *track.Denials `json:"heeded,omitempty"`
	// Screen is what the owner's offers go by. The standby's must agree, whatever the client has told it.
	Screen negotiate.Screen `json:"screen,omitempty"`
	// Further is likewise the sources that it has added to Tracks.
	Further track.SourceSet `json:"further,omitempty"`
	Views   []protocol.View `json:"views,omitempty"`
	// StateAge and ViewsAge are the times since the owner was told those, or zero.
	StateAge time.Duration `json:"state_age,omitempty"`
	ViewsAge time.Duration `json:"views_age,omitempty"`
	// Downlink lets a viewer on a small link go on with the videos that fitted it.
	Downlink media.Downlink `json:"downlink,omitzero"`
	// UplinkBps lets a publisher on a thin uplink go on at its rate after a takeover.
	UplinkBps int    `json:"uplink_bps,omitempty"`
	Answer    string `json:"answer,omitempty"` // to the standby's last offer
	Reopen    bool   `json:"reopen,omitempty"`
	// WantsOffer says that the owner can pass one on now.
	WantsOffer bool `json:"wants_offer,omitempty"`
}

// Hosted is the standby's reply to a Mirror.
type Hosted struct {
	Offers map[string]protocol.StandbySDP `json:"offers,omitempty"` // by client
	// Unheard holds, by client, a state that the standby was told and the owner seems to have missed.
	Unheard map[string]StateReport `json:"unheard,omitempty"`
	// Warm says that every guest is connected, and has answered the offer of every stream.
	Warm  bool    `json:"warm,omitempty"`
	Clock Reading `json:"clock,omitzero"`
}

// hosting is a standby's side of mirroring.
type hosting struct {
	run, serial uint64 // of the last Mirror
	busy        bool   // with one now, so the owner is about to learn of any change
}

var (
	errStaleMirror = errors.New("the room has moved or been made again, or a later list has come")
	errNoPath      = protocol.NewError(protocol.CodeReconnect, "this connection does not answer")
	errNoGuest     = protocol.NewError(protocol.CodeReconnect, "the owner has no such session any more")
)

// Expect keeps the lesson from being forgotten, so that it can be given a record and then a Mirror. It returns the revision that it has.
func (l *Lesson) Expect() (revision int64) {
	l.busyAt = l.now
	return l.record.Revision
}

// Host keeps sessions for an owner's clients.
func (l *Lesson) Host(m Mirror) (Hosted, error) {
	if !l.StandsBy() || !l.record.Life().Takes(m.Hearing.Life) || m.Epoch != l.record.Epoch || m.Run == l.hosting.run && m.Serial < l.hosting.serial {
		return Hosted{}, errStaleMirror
	}
	l.hosting = hosting{run: m.Run, serial: m.Serial, busy: true}
	defer func() { l.hosting.busy = false }()
	l.withoutRED.onOwner, l.withoutAV1.onOwner, l.vp8.keptOnOwner = m.NoRED, m.NoAV1, m.KeptAV1
	l.hearing.Merge(m.Hearing)
	l.reviewFormats()
	l.followTutors(m.Tutors)
	l.audiences = m.Audiences
	l.takeComings(m.Comings)
	if l.record.EndedFor(m.Revision) { // the owner has yet to learn that, and a session opened now would outlast the end
		m.Guests = nil
	}
	for _, s := range slices.Clone(l.sessions) {
		if !slices.ContainsFunc(m.Guests, func(g Guest) bool { return g.Client == s.client && !g.Reopen }) {
			l.end(s, errNoGuest)
		}
	}
	for _, guest := range m.Guests {
		l.hostGuest(guest)
	}
	return l.offerGuests(m.Guests), nil
}

func (l *Lesson) guestSession(guest Guest) *Session {
	if s := l.sessionOf(guest.Claims.Member); s != nil && s.client == guest.Client {
		return s
	}
	return nil
}

// hostGuest brings a guest's session up to date, and opens one if need be.
func (l *Lesson) hostGuest(guest Guest) {
	s := l.guestSession(guest)
	switch {
	case s != nil && guest.Answer != "":
		if refusal := l.takeAnswer(s, guest.Answer); refusal != nil {
			l.emit(countGuestFailed)
			l.end(s, protocol.NewError(protocol.CodeReconnect, refusal.Message))
			return // the owner's next try opens another, so that a client who cannot answer causes no rush
		}
		l.sendOffers()
	case s == nil:
		s = &Session{
			claims: guest.Claims, client: guest.Client, began: l.now.Add(-guest.Age),
			mode: modeOf(true, guest.Keeps), layout: guest.Tracks, features: guest.Features,
		}
		if s.layout.Check() != nil || l.evictFor(s, guest.Age) != nil || l.open(s) != nil {
			l.emit(countGuestFailed)
			return
		}
		l.noteClient(s.member(), s.client, message.Coming{Latest: s.began})
		l.tellEveryone()
	}
	if s.unconnected != guest.Unconnected {
		l.hear(s)
		s.unconnected = guest.Unconnected
	}
	s.learnFeatures(guest.Features)
	s.dialledOwner = l.now.Add(-guest.Dialled)
	if s.uplinkBps != guest.UplinkBps || s.downlink.Bps != guest.Downlink.Bps || !slices.Equal(s.downlink.Held, guest.Downlink.Held) {
		s.uplinkBps, s.downlink = guest.UplinkBps, guest.Downlink
		s.media.SetLinks(s.uplinkBps, s.downlink)
	}
	further := s.party.Further()
	if s.party.AddSources(guest.Further); s.party.Screen() != guest.Screen || s.party.Further() != further {
		s.party.SetScreen(guest.Screen)
		l.sendOffers()
	}
	l.takeOwnersReports(s, guest)
	l.followOwner(s, ownersSession{guest.Connection, l.record.Epoch})
}

// learnFeatures adds those that no earlier offer depends on. A session that began with an older owner's Mirror lacks the ones which that did not know.
func (s *Session) learnFeatures(said protocol.Features) {
	s.features.Messages = s.features.Messages || said.Messages
	s.features.SaysAll = s.features.SaysAll || said.SaysAll
	if said.MoreSources {
		s.features.MoreSources = true
		s.party.KnowsFurther()
	}
}

// ownersSession names a guest's session on the owner.
type ownersSession struct {
	connection string
	epoch      uint64
}

// followOwner checks a guest's connection when the client has had to replace the one with the same owner.
// What killed that one, such as a change of network, may have killed this idle one too, and the client cannot tell.
func (l *Lesson) followOwner(s *Session, present ownersSession) {
	if was := s.onOwner; was.epoch == present.epoch && was.connection != present.connection && s.stage == connected {
		l.awaitReply(s, l.now)
	}
	s.onOwner = present
}

// awaitReply probes a session until it answers, or else ends it, so that the owner has another offered.
func (l *Lesson) awaitReply(s *Session, began time.Time) {
	contact, _ := s.media.Contact()
	switch waited := l.since(began); {
	case s.stage == ended || s.role == Active || contact.SinceAny < waited:
	case waited >= repliesWithin:
		l.end(s, errNoPath)
	default:
		s.media.Probe()
		l.after(reach.UnheardEvery, func() { l.awaitReply(s, began) })
	}
}

func (l *Lesson) offerGuests(guests []Guest) Hosted {
	hosted := Hosted{Offers: map[string]protocol.StandbySDP{}, Unheard: map[string]StateReport{}, Warm: true, Clock: l.reading()}
	for _, guest := range guests {
		s := l.guestSession(guest)
		hosted.Warm = hosted.Warm && s != nil && l.ready(s)
		if s != nil && l.ownerIsBehind(s) {
			hosted.Unheard[s.client] = StateReport{s.state, l.ageOf(s.reported.state)}
		}
		if s == nil || !guest.WantsOffer {
			continue
		}
		if offer, due := l.nextOffer(s); due {
			hosted.Offers[s.client] = protocol.StandbySDP{
				Relay: l.config.Relay, Connection: s.id, ICEServers: l.config.Credentials.ICEServers(s.id),
				SDP: offer.SDP, Publish: offer.Publish, Tracks: offer.Tracks, Streams: offer.Streams,
			}
		}
	}
	return hosted
}

// askOwner has the owner fetch what has changed on this standby.
func (l *Lesson) askOwner() {
	if !l.owned() && !l.hosting.busy && !slices.ContainsFunc(l.sessions, func(s *Session) bool { return s.role == Spare }) {
		l.emit(AskOwner{})
	}
}

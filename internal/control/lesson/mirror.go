package lesson

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/media"
)

// The owner negotiates its clients' connections with the standbys, in the same messages as its own.
// Before it makes an offer, it gives each standby the answers so far, and fetches that standby's
// offer. So whatever a viewer can play on the owner, it can play on the standbys too.
const (
	// MirrorWithin is all that a silent standby may add to a join, beside the way to its region.
	MirrorWithin = 200 * time.Millisecond
	// A standby that is not warm is asked again after one to two pauses. They double between these,
	// which also spreads the handshakes of a relay that returns.
	firstMirrorPause, longestMirrorPause = 250 * time.Millisecond, time.Second

	// estimateStep is the least ratio between two estimates of a link that is worth a round.
	estimateStep = 1.2
)

// mirroring is an owner's side of that. It goes in rounds, one at a time.
type mirroring struct {
	run, serial uint64 // see Mirror
	standbys    []*standby
	due         bool   // another round
	round       *round // that is about to begin or under way, or nil
}

type standby struct {
	name     string
	stale    bool // it must be called again
	news     bool // for more than a repeat, or an estimate
	warm     bool // by its last reply, every client is connected
	retrying bool
	pause    time.Duration
	reading  Reading // in its last reply
	readAt   time.Time
	has      version // of the record, by its last reply
}

// version tells a room's records apart.
type version struct {
	epoch    uint64
	revision int64
}

type round struct {
	offers []*heldOffer
	calls  []call // that have yet to return
}

// heldOffer waits for the standbys' parts.
type heldOffer struct {
	channel *Channel
	protocol.Message
}

type call struct {
	*standby
	guests  int
	version version
}

// Remirror tells the standbys of the room's clients again, if this relay owns it.
func (l *Lesson) Remirror() { l.remirror(true) }

func (l *Lesson) remirror(news bool) {
	// Standbys that have been told of some clients must also learn that they have left.
	if l.owned() && (len(l.mirroring.standbys) > 0 || slices.ContainsFunc(l.sessions, (*Session).mirrored)) {
		l.mirrorWith(news)
	}
}

func (l *Lesson) mirror() { l.mirrorWith(true) }

func (l *Lesson) mirrorWith(news bool) {
	m := &l.mirroring
	m.standbys = slices.DeleteFunc(m.standbys, func(s *standby) bool { return !l.record.Serves(s.name) })
	for _, name := range l.record.Standbys() {
		i := slices.IndexFunc(m.standbys, func(s *standby) bool { return s.name == name })
		if i < 0 {
			i, m.standbys = len(m.standbys), append(m.standbys, &standby{name: name})
		}
		if m.standbys[i].stale = true; news {
			m.standbys[i].news, m.standbys[i].pause = true, 0
		}
	}
	l.startMirror()
}

// mirrorLater has the next round call every standby. The next upkeep begins one at the latest.
func (l *Lesson) mirrorLater() {
	for _, s := range l.mirroring.standbys {
		s.stale, s.news = true, true
	}
}

// mirrorUplink keeps the standbys' idea of a thin uplink near the owner's.
func (l *Lesson) mirrorUplink(s *Session, bps int) {
	if bps = media.ThinUplink(bps); s.mirrored() && estimatesDiffer(bps, s.uplinkBps) {
		s.uplinkBps = bps
		l.remirror(false)
	}
}

// mirrorDownlink does the same for a short downlink, and the videos that it holds back.
func (l *Lesson) mirrorDownlink(s *Session, link media.Downlink) {
	if s.mirrored() && (estimatesDiffer(link.Bps, s.downlink.Bps) || !slices.Equal(link.Held, s.downlink.Held)) {
		s.downlink = link
		l.remirror(false)
	}
}

// mirrorResumed does so at once when a video returns, or the next owner would pause a picture that moves.
func (l *Lesson) mirrorResumed(s *Session) {
	if !slices.ContainsFunc(s.downlink.Held, func(v media.HeldVideo) bool { return v.Paused }) {
		return
	}
	if link, known := s.media.Downlink(); known {
		l.mirrorDownlink(s, link)
	}
}

func estimatesDiffer(a, b int) bool { return float64(max(a, b)) > estimateStep*float64(min(a, b)) }

// startMirror runs one more round soon.
func (l *Lesson) startMirror() {
	m := &l.mirroring
	if m.due = true; m.round == nil {
		m.round = &round{}
		l.after(0, l.beginRound)
	}
}

// beginRound calls the stale standbys.
func (l *Lesson) beginRound() {
	m, r := &l.mirroring, l.mirroring.round
	if m.due = false; !l.owned() {
		m.round = nil
		return
	}
	// The owner's offers come first, so that they name no stream whose answers the standbys lack.
	for _, s := range l.sessions {
		if s.mirrored() && s.channel != nil && s.negotiation.awaits == nothing {
			offer, _ := l.nextOffer(s)
			r.offers = append(r.offers, &heldOffer{s.channel, offer})
		}
	}
	l.listen()
	forBills := l.hearing.ChangedBetween(l.hearing.mirrored, l.hearing.listened) || l.hearsAlone()
	for _, standby := range m.standbys {
		if standby.stale {
			mirror := l.mirrorFor(standby.name, r.offers)
			present := version{l.record.Epoch, l.record.Revision}
			mirror.Comings, mirror.Revision, mirror.HasRecord = l.comingsFor(standby), present.revision, standby.has == present
			mirror.CanWait = !standby.news && !forBills && !slices.ContainsFunc(mirror.Guests, func(g Guest) bool { return g.Answer != "" || g.Reopen })
			standby.stale, standby.news, r.calls = false, false, append(r.calls, call{standby, len(mirror.Guests), present})
			l.emit(CallStandby{standby.name, mirror})
		}
	}
	l.endRoundIfDone()
}

// Mirrored takes the result of a CallStandby, which is empty if the call has failed.
func (l *Lesson) Mirrored(standby string, hosted Hosted) {
	r := l.mirroring.round
	i := slices.IndexFunc(r.calls, func(c call) bool { return c.name == standby })
	l.noteWarmth(r.calls[i].standby, hosted.Warm || r.calls[i].guests == 0)
	if r.calls[i].has = (version{}); hosted.Clock != (Reading{}) {
		r.calls[i].reading, r.calls[i].readAt, r.calls[i].has = hosted.Clock, l.now, r.calls[i].version
	}
	r.calls = slices.Delete(r.calls, i, i+1)
	l.takeStandbysReports(hosted.Unheard)
	for _, offer := range r.offers {
		if part, ok := hosted.Offers[offer.channel.session.client]; ok {
			offer.Standbys = append(offer.Standbys, part)
		}
	}
	l.endRoundIfDone()
}

// endRoundIfDone sends the offers once every call has returned.
func (l *Lesson) endRoundIfDone() {
	m := &l.mirroring
	if len(m.round.calls) > 0 {
		return
	}
	for _, offer := range m.round.offers {
		if offer.channel.attached() && (offer.SDP != "" || len(offer.Standbys) > 0) {
			l.offer(offer.channel.session, offer.Message)
		}
	}
	if m.round = nil; m.due {
		m.round = &round{}
		l.beginRound()
	}
}

func (l *Lesson) mirrorFor(standby string, offers []*heldOffer) Mirror {
	l.mirroring.serial++
	allowed := l.allowedFormats()
	m := Mirror{Room: l.config.Room, Epoch: l.record.Epoch, Run: l.mirroring.run, Serial: l.mirroring.serial, NoRED: !allowed.RED, NoAV1: !allowed.AV1}
	m.Tutors, m.KeptAV1 = l.presentTutors(), l.keptAV1(allowed)
	m.Hearing, m.Audiences = l.Heard(), l.knownAudiences()
	l.hearing.mirrored = l.hearing.listened
	for _, s := range l.sessions {
		if s.mirrored() {
			wantsOffer := slices.ContainsFunc(offers, func(o *heldOffer) bool { return o.channel.session == s })
			// The offer that the client has yet to answer may bring the very connection that it misses.
			reopen := s.negotiation.reopens[standby] && wantsOffer
			s.unconnected = s.stage < connected
			m.Guests = append(m.Guests, Guest{
				Claims: s.claims, Client: s.client, Age: l.since(s.began), Dialled: l.since(s.dialledOwner),
				Tracks: s.layout, Features: s.features, Keeps: s.mode == keeping, State: s.state, Screen: s.party.Screen(), Further: s.party.Further(), Views: l.knownViews(s), UplinkBps: s.uplinkBps, Downlink: s.downlink,
				Connection: s.id, Unconnected: s.unconnected, StateAge: l.ageOf(s.reported.state), ViewsAge: l.ageOf(s.reported.views),
				Answer: s.negotiation.answers[standby], Reopen: reopen, WantsOffer: wantsOffer, Heeded: l.heededBy(s),
			})
			// If the call fails, the standby offers again what is still unanswered.
			delete(s.negotiation.answers, standby)
			if reopen {
				delete(s.negotiation.reopens, standby)
			}
		}
	}
	return m
}

// noteWarmth asks a standby again until it is warm.
func (l *Lesson) noteWarmth(s *standby, warm bool) {
	if s.warm = warm; warm || s.retrying {
		return
	}
	s.retrying, s.pause = true, min(max(2*s.pause, firstMirrorPause), longestMirrorPause)
	l.after(s.pause+l.jitter(s.pause), func() {
		if s.retrying = false; !s.warm && l.owned() {
			s.stale = true
			l.startMirror()
		}
	})
}

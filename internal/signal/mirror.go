package signal

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/protocol"
)

// The owner negotiates its clients' connections with the standbys, in the same messages as its own.
// Before it makes an offer, it gives each standby the answers so far, and fetches that standby's
// offer. So whatever a viewer can play on the owner, it can play on the standbys too.
const (
	// mirrorWithin is all that a silent standby may add to a join.
	mirrorWithin = 200 * time.Millisecond
	// A standby that is not warm is asked again after one to two pauses. They double between these,
	// which also spreads the handshakes of a relay that returns.
	firstMirrorPause, longestMirrorPause = 250 * time.Millisecond, time.Second

	// estimateStep is the least ratio between two estimates of a link that is worth a round.
	estimateStep = 1.2
)

// mirroring is an owner's side of that.
type mirroring struct {
	running, due bool // a round
	standbys     map[string]*mirrorState
}

type mirrorState struct {
	stale    bool // it must be called again
	warm     bool // its last word was that every client is connected
	retrying bool
	pause    time.Duration
}

// Remirror tells a room's standbys of its clients again, if this relay owns it.
func (h *Hub) Remirror(roomID string) { h.with(roomID, (*lesson).mirrorAll) }

func (l *lesson) mirrorAll() {
	m := &l.mirroring
	// Standbys that have been told of some clients must also learn that they have left.
	if !l.owned() || len(m.standbys) == 0 && !slices.ContainsFunc(l.sessions, func(s *session) bool { return s.mirrored }) {
		return
	}
	maps.DeleteFunc(m.standbys, func(name string, _ *mirrorState) bool { return !l.record.Serves(name) })
	for _, name := range l.record.Standbys() {
		if m.standbys[name] == nil {
			m.standbys[name] = &mirrorState{}
		}
		m.standbys[name].stale, m.standbys[name].pause = true, 0
	}
	l.startMirror()
}

// mirrorUplink keeps the standbys' idea of a thin uplink near the owner's.
func (l *lesson) mirrorUplink(s *session, bps int) {
	if bps = media.ThinUplink(bps); s.mirrored && estimatesDiffer(bps, s.uplinkBps) {
		s.uplinkBps = bps
		l.mirrorAll()
	}
}

// mirrorDownlink does the same for a short downlink, and the videos that it holds back.
func (l *lesson) mirrorDownlink(s *session, link media.Downlink) {
	if s.mirrored && (estimatesDiffer(link.Bps, s.downlink.Bps) || !slices.Equal(link.Held, s.downlink.Held)) {
		s.downlink = link
		l.mirrorAll()
	}
}

// mirrorResumed does so at once when a video returns, or the next owner would pause a picture that moves.
func (l *lesson) mirrorResumed(s *session, downlink func() (media.Downlink, bool)) {
	if !slices.ContainsFunc(s.downlink.Held, func(v media.HeldVideo) bool { return v.Paused }) {
		return
	}
	if link, known := downlink(); known {
		l.mirrorDownlink(s, link)
	}
}

func estimatesDiffer(a, b int) bool { return float64(max(a, b)) > estimateStep*float64(min(a, b)) }

// startMirror runs one more round soon. Only one runs at a time.
func (l *lesson) startMirror() {
	m := &l.mirroring
	if m.due = true; m.running {
		return
	}
	m.running = true
	l.after(0, func() {
		for m.due && l.owned() && !l.hub.closed.Load() {
			m.due = false
			l.mirrorRound()
		}
		m.running = false
	})
}

// mirrorRound calls the stale standbys, and sends the offers that are due. It lets go of the lock meanwhile.
func (l *lesson) mirrorRound() {
	// The owner's offers come first, so that they name no stream whose answers the standbys lack.
	offers := map[*session]*protocol.Message{}
	sockets := map[*session]*socket{}
	for _, s := range l.sessions {
		if s.mirrored && s.socket != nil && !s.negotiation.waiting {
			offer, _ := l.nextOffer(s)
			offers[s], sockets[s] = &offer, s.socket
		}
	}
	var calls []*mirrorCall
	for name, state := range l.mirroring.standbys {
		if state.stale {
			state.stale = false
			calls = append(calls, &mirrorCall{standby: name, state: state, mirror: l.mirrorFor(name, offers)})
		}
	}
	l.mu.Unlock()
	l.hub.callStandbys(calls)
	l.mu.Lock()

	for _, call := range calls {
		l.settle(call)
		l.takeUnheard(call)
		for s, offer := range offers {
			if part, ok := call.hosted.Offers[s.client]; ok {
				offer.Standbys = append(offer.Standbys, part)
			}
		}
	}
	for s, offer := range offers {
		if !s.ended && s.socket == sockets[s] && (offer.SDP != "" || len(offer.Standbys) > 0) {
			s.offer(*offer)
		}
	}
}

func (l *lesson) mirrorFor(standby string, offers map[*session]*protocol.Message) Mirror {
	allowed := l.allowedFormats()
	m := Mirror{Room: l.id, Epoch: l.record.Epoch, Run: l.hub.run, Serial: l.hub.mirrors.Add(1), NoRED: !allowed.RED, NoAV1: !allowed.AV1}
	for _, s := range l.sessions {
		if s.mirrored {
			// The offer that the client has yet to answer may bring the very connection that it misses.
			reopen := s.negotiation.reopens[standby] && offers[s] != nil
			m.Guests = append(m.Guests, Guest{
				Claims: s.claims, Client: s.client, Age: time.Since(s.began), Dialled: time.Since(s.dialledOwner),
				Tracks: s.layout, Features: s.features, Keeps: s.keeps, State: s.state, Screen: s.party.Screen(), Views: l.knownViews(s), UplinkBps: s.uplinkBps, Downlink: s.downlink,
				Connection: s.id, StateAge: ageOf(s.said.state), ViewsAge: ageOf(s.said.views),
				Answer: s.negotiation.answers[standby], Reopen: reopen, WantsOffer: offers[s] != nil,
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

type mirrorCall struct {
	standby string
	state   *mirrorState
	mirror  Mirror
	hosted  Hosted
}

func (h *Hub) callStandbys(calls []*mirrorCall) {
	ctx, cancel := context.WithTimeout(context.Background(), mirrorWithin)
	defer cancel()
	var all sync.WaitGroup
	for _, call := range calls {
		all.Go(func() {
			var err error
			if call.hosted, err = h.Directory.Mirror(ctx, call.standby, call.mirror); err != nil {
				h.count("mirrors_failed")
			}
		})
	}
	all.Wait()
}

// settle notes what a standby said, and asks it again until it is warm.
func (l *lesson) settle(call *mirrorCall) {
	state := call.state
	if state.warm = call.hosted.Warm || len(call.mirror.Guests) == 0; state.warm || state.retrying {
		return
	}
	state.retrying, state.pause = true, min(max(2*state.pause, firstMirrorPause), longestMirrorPause)
	l.after(state.pause+rand.N(state.pause), func() {
		if state.retrying = false; !state.warm && l.owned() {
			state.stale = true
			l.startMirror()
		}
	})
}

package sim

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/cluster/detect"
)

// mirror is an owner's view of one standby's sessions.
type mirror struct {
	standby              string
	stale, calling, warm bool
	pause                time.Duration
}

// mirrorAll has the standbys keep a session for each of the owner's clients.
func (h *hosted) mirrorAll() {
	if !h.owned() || len(h.mirrors) == 0 && len(h.sessions) == 0 {
		return
	}
	h.mirrors = slices.DeleteFunc(h.mirrors, func(m *mirror) bool { return !h.record.Serves(m.standby) })
	for _, name := range h.record.Standbys() {
		if !slices.ContainsFunc(h.mirrors, func(m *mirror) bool { return m.standby == name }) {
			h.mirrors = append(h.mirrors, &mirror{standby: name})
		}
	}
	for _, m := range h.mirrors {
		m.stale, m.pause = true, 0
		h.p.after(ms, func() { h.callStandby(m) })
	}
}

// answered starts another round if the first has left a client without a standby's offer.
func (h *hosted) answered(c *client) {
	if len(c.sessions) <= len(h.record.Standbys()) {
		h.mirrorAll()
	}
}

func (h *hosted) callStandby(m *mirror) {
	p, name := h.p, m.standby
	if !m.stale || m.calling || !h.owned() || !slices.Contains(h.mirrors, m) {
		return
	}
	m.stale, m.calling = false, true
	guests := slices.Clone(h.sessions)
	settle := func(warm bool) {
		m.calling, m.warm = false, warm || len(guests) == 0
		if m.stale {
			h.callStandby(m)
		} else if !m.warm {
			m.pause = min(max(2*m.pause, 250*ms), time.Second)
			p.after(p.w.between(m.pause, 2*m.pause), func() { m.stale = m.stale || !m.warm; h.callStandby(m) })
		}
	}
	r, held := p.planner.Room(h.record.ID)
	if peers := p.planner.Peers; !held || peers.Verdict(p.now(), name) != detect.Alive && !peers.Unknown(p.now(), name) {
		settle(false)
		return
	}
	epoch := h.record.Epoch
	call(p, name, mirrorWithin, func(peer *process) bool {
		if !peer.joined {
			return false
		}
		there := peer.host(peer.apply(r).ID)
		return there.record.Epoch == epoch && slices.Contains(there.record.Standbys(), name) && there.seat(guests)
	}, settle)
}

// seat keeps a session for each guest, and reports whether all are connected.
func (h *hosted) seat(guests []*session) (warm bool) {
	h.endIf(func(s *session) bool {
		return !slices.ContainsFunc(guests, func(guest *session) bool { return guest.client == s.client })
	})
	warm = true
	for _, guest := range guests {
		s := h.sessionOf(guest.client)
		if s == nil || s.closed && guest.works() { // the client has asked for a new one
			s = h.open(guest.client)
		}
		if s.upAt == never && !guest.closed && !guest.ended && guest.client.reaches(guest.host.p) {
			guest.client.follow(guest.host.record) // the route precedes the offer
			if guest.client.route.Serves(h.p.name) {
				guest.client.connect(s)
			}
		}
		warm = warm && s.ready()
	}
	return warm
}

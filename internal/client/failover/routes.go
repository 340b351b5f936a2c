package failover

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// routed follows a relay's route, if it is the highest so far.
func (m *Machine) routed(route protocol.Route) {
	if !route.After(m.told) || route.Epoch < m.announcedEpoch {
		return
	}
	m.told = route
	confirms := m.assumed && route.Owner.ID == m.route.Owner.ID
	if confirms {
		m.route.Epoch = route.Epoch // only the guess was different, so nothing has moved
	}
	if confirms || route.After(m.route) {
		m.assumed = false
		m.follow(route)
	}
}

// tookOver takes a standby's media as word that it owns the room. That word comes
// by UDP, so no stall of TCP can hold it up.
func (m *Machine) tookOver(c *connection) {
	// Each standby ahead of it may have had an epoch, and a late word of that must not win.
	place := placeOf(m.told.Standbys, c.relay)
	epoch := m.told.Epoch + uint64(place+1)
	if epoch <= max(m.route.Epoch, m.announcedEpoch) {
		m.retire(c) // its turn as the owner is over already, unless it announces another
		return
	}
	m.assume(epoch, m.told.Standbys[place])
}

func (m *Machine) assume(epoch uint64, owner protocol.Relay) {
	others := slices.DeleteFunc(slices.Clone(m.route.Standbys), func(r protocol.Relay) bool { return r.ID == owner.ID })
	m.assumed = true
	m.follow(protocol.Route{Epoch: epoch, Owner: owner, Standbys: others})
}

// follow puts a route in force, and retires what it has no place for.
func (m *Machine) follow(route protocol.Route) {
	if route.Epoch != m.route.Epoch {
		m.forgetRedirects()
	}
	old := m.route
	m.route = route
	moved := route.Epoch != old.Epoch || route.Owner.ID != old.Owner.ID
	for _, c := range slices.Clone(m.connections) {
		if moved && c.used || !m.names(c.relay) {
			m.retire(c)
		}
	}
	for _, standby := range slices.Backward(route.Standbys) {
		if placeOf(old.Standbys, standby.ID) < 0 {
			m.expectOffer(standby.ID)
		}
		m.searchFirst(standby.URL)
	}
	if !moved {
		return
	}
	m.ownerlessSince, m.tries = m.now, tries{}
	owner := m.node(route.Owner.URL)
	owner.failures, owner.due = 0, 0
	if s := m.socketWith(route.Owner.ID); s != nil {
		s.spokeAt = m.now // a standby had nothing to say
	}
}

func (m *Machine) names(relay string) bool {
	return relay == m.route.Owner.ID || placeOf(m.route.Standbys, relay) >= 0
}

// relayAt is the relay that the route has at a URL, or "".
func (m *Machine) relayAt(url string) string {
	if url == m.route.Owner.URL {
		return m.route.Owner.ID
	}
	for _, standby := range m.route.Standbys {
		if standby.URL == url {
			return standby.ID
		}
	}
	return ""
}

// urlOf is for a relay that the route names.
func (m *Machine) urlOf(relay string) string {
	if place := placeOf(m.route.Standbys, relay); place >= 0 {
		return m.route.Standbys[place].URL
	}
	return m.route.Owner.URL
}

// firstStandby has no ID if there is none.
func (m *Machine) firstStandby() protocol.Relay {
	if len(m.route.Standbys) == 0 {
		return protocol.Relay{}
	}
	return m.route.Standbys[0]
}

func placeOf(relays []protocol.Relay, id string) int {
	return slices.IndexFunc(relays, func(r protocol.Relay) bool { return r.ID == id })
}

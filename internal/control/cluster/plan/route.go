package plan

import (
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Route tells clients where a room is. Its Owner is empty if that relay is not known here yet.
func (p *Planner) Route(r room.Room) protocol.Route {
	owner, _ := p.Relay(r.Owner)
	route := protocol.Route{Epoch: r.Epoch, Revision: r.Revision, Owner: protocol.Relay{ID: owner.Name, URL: owner.URL}}
	for _, name := range r.Standbys() {
		standby, known := p.Relay(name)
		if !known {
			route.Revision-- // so that the whole route replaces it, once the registry has caught up
			break
		}
		route.Standbys = append(route.Standbys, protocol.Relay{ID: standby.Name, URL: standby.URL})
		route.Standby = new(route.Standbys[0])
	}
	return route
}

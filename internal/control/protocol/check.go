package protocol

import (
	"net/netip"

	"github.com/brightbay/brightrelay/internal/track"
)

// CheckPath is dialled as Path is, before a lesson. Its only message is of TypeCheck.
const CheckPath = "/v1/check"

// TypeCheck has an Error if a join would be refused, and Check and ICEServers if one may yet succeed.
const TypeCheck Type = "check"

// Check says where to aim path tests. A firewall may have opened only a part of the media ports, so it gives both ends of their range.
type Check struct {
	FirstPort []netip.AddrPort `json:"first_port"`
	LastPort  []netip.AddrPort `json:"last_port"`
	Role      string           `json:"role,omitempty"`
	// Denied is what the member may not publish.
	Denied track.SourceSet `json:"denied,omitempty"`
	// Record says that the room's lessons are recorded.
	Record bool `json:"record,omitempty"`
}

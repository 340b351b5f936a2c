package room

import (
	"maps"
	"slices"
	"strings"
)

// Device is the client that a member used last. It outlasts moves and empty rooms, so that
// an earlier client stays out even if it was offline while this one came and went.
//
// Invariant: only the store's revisions order a member's clients here, never a clock or an age.
type Device struct {
	// Client is empty once it has left.
	Client string `json:"client,omitempty"`
	// Confirmed says that it has answered a relay. Until then its dial may be one that was given up, and it replaces nobody.
	Confirmed bool `json:"confirmed,omitempty"`
	// Since is the room's revision when the last confirmed client was let in.
	Since int64 `json:"since,omitempty"`
	// Replaced is the confirmed client before that one. It may have been sent a route between Since and the write of this.
	Replaced string `json:"replaced,omitempty"`
}

// Replaces reports whether a client came earlier. Seen is the revision of its latest route, or zero if it has had none.
func (d Device) Replaces(client string, seen int64) bool {
	return client != d.Client && (client == d.Replaced || 0 < seen && seen < d.Since)
}

// Confirm returns the device after a client that was let in at a revision has answered.
func (d Device) Confirm(client string, revision int64) Device {
	if d.Confirmed && d.Client == client {
		return d
	}
	if d.Confirmed {
		d.Replaced = d.Client
	}
	d.Client, d.Confirmed, d.Since = client, true, max(d.Since, revision)
	return d
}

// Leave returns the device after a client has said that it will not come back.
func (d Device) Leave(client string) Device {
	if d.Client == client {
		d.Client, d.Confirmed = "", false
	}
	return d
}

// IsReplaced is any relay's verdict on a dial. A listed client is left to the owner, which may have let it in since.
func (r Room) IsReplaced(client string, seen int64) bool {
	return r.Devices[memberOf(client)].Replaces(client, seen) && !slices.Contains(r.Clients, client)
}

// SetDevices takes the owner's, by member. It reports whether one has changed hands. Any other change can wait for the next write.
func (r *Room) SetDevices(devices map[string]Device) (urgent bool) {
	urgent = r.DeviceReplaced(devices)
	for member, device := range devices {
		r.setDevice(member, device)
	}
	maps.DeleteFunc(r.Devices, func(member string, _ Device) bool {
		_, stays := r.Member(member)
		return !stays
	})
	return urgent
}

// DeviceReplaced is what SetDevices would report.
func (r *Room) DeviceReplaced(devices map[string]Device) bool {
	for member, device := range devices {
		if device.Confirmed && device.Client != r.Devices[member].Client {
			return true
		}
	}
	return false
}

// expectDevice names a client in the write that admits it, if the member has no other. So an ordinary join needs no second write.
func (r *Room) expectDevice(client string) {
	if device := r.Devices[memberOf(client)]; device.Client == "" {
		device.Client = client
		r.setDevice(memberOf(client), device)
	}
}

func (r *Room) setDevice(member string, device Device) {
	if r.Devices == nil {
		r.Devices = map[string]Device{}
	}
	r.Devices[member] = device
}

func memberOf(client string) string {
	member, _, _ := strings.Cut(client, "/")
	return member
}

func hasClient(clients []string, member string) bool {
	return slices.ContainsFunc(clients, func(client string) bool { return memberOf(client) == member })
}

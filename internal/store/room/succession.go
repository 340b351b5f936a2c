package room

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/store/compat"
)

// MaxStandbys leaves a room with a warm standby just after it has lost its owner.
const MaxStandbys = 2

// Tenure names one owner's time with one room. What was learnt or decided under it says nothing about another.
type Tenure struct {
	Identity string `json:"identity"`
	Epoch    uint64 `json:"epoch"`
	Owner    string `json:"owner"`
}

// Tenure returns the present one.
func (r Room) Tenure() Tenure { return Tenure{r.Identity, r.Epoch, r.Owner} }

// Standbys lists the standbys in the order in which they take over.
func (r Room) Standbys() []string {
	return slices.DeleteFunc([]string{r.Standby, r.SecondStandby}, func(name string) bool { return name == "" })
}

// IsFormer reports whether a relay is listed as a former owner.
func (r Room) IsFormer(relay string) bool {
	return slices.ContainsFunc(r.Former, func(f Former) bool { return f.Relay == relay })
}

// SetStandbys keeps the first MaxStandbys of the names that are no former owner's.
//
// Invariant: a listed former owner is no standby. Clients take any media from a standby for a
// takeover, so one that woke up believing itself the owner would serve them by its old record.
func (r *Room) SetStandbys(names []string) {
	var kept [MaxStandbys]string
	copy(kept[:], slices.DeleteFunc(slices.Clone(names), r.IsFormer))
	r.Standby, r.SecondStandby = kept[0], kept[1]
}

// Serves reports whether a relay is the owner or a standby.
func (r Room) Serves(relay string) bool {
	return relay == r.Owner || relay == r.Standby || relay == r.SecondStandby
}

// AddClients lists those of the clients that are not listed yet.
func (r *Room) AddClients(clients []string) {
	for _, client := range clients {
		if !slices.Contains(r.Clients, client) {
			r.Clients = append(r.Clients, client)
			r.expectDevice(client)
		}
	}
}

// Attend notes that a client may have been in the room until now.
func (r *Room) Attend(now time.Time) { r.Used, r.Attended = now.UTC(), now.UTC() }

// Promote makes a relay the owner at a higher epoch. The clients come along, and so do the standbys behind it.
func (r *Room) Promote(owner string, epoch uint64) {
	standbys := r.Standbys()
	passedOver := min(epoch-r.Epoch-1, uint64(len(standbys)))
	successors := slices.DeleteFunc(standbys[passedOver:], func(name string) bool { return name == owner })
	r.retire(epoch)
	r.Owner = owner
	r.SetStandbys(successors)
}

// Successions would be overwritten by an older relay, which knows nothing of them.
var Successions = compat.Feature{Name: "a succession", Since: 4}

// Succession gives an heir all the rooms of an owner for which it is the first standby.
type Succession struct {
	Owner string `json:"owner"`
	Heir  string `json:"heir"`
}

// Succession returns the one that would take the room. None applies on top of another.
func (r Room) Succession() Succession {
	if r.Predecessor != "" {
		return Succession{}
	}
	return Succession{r.Owner, r.Standby}
}

// Succeeded returns the room that a stored record is after its succession. Every reader
// gets the same, at a revision above the record's and below that of any later write.
func (r Room) Succeeded() Room {
	next := r.Clone()
	next.Promote(r.Standby, r.Epoch+1)
	next.Predecessor = r.Owner
	return next.MovedFrom(r, r.Revision+1)
}

// MovedFrom completes a move that is stored beside a record, as the write of a record would.
func (r Room) MovedFrom(record Room, revision int64) Room {
	r.trackOwners(&record)
	r.Revision = revision
	return r
}

// Mend is the change that only writes a succession into the record, as any other change does too.
func Mend(r *Room) error {
	r.Predecessor = ""
	return nil
}

// Handover is a standby's promotion. It holds whatever else has changed in the room.
type Handover struct {
	From       Tenure               `json:"from"`
	To         string               `json:"to"`
	Place      int                  `json:"place"` // among the standbys
	Complained map[string]time.Time `json:"complained,omitempty"`
}

// Apply does nothing unless the room still has that owner and that standby. A failing owner may have
// made its standbys change places meanwhile. That passes over no one, and must not cost a second takeover.
func (h Handover) Apply(r *Room) {
	if place := min(h.Place, slices.Index(r.Standbys(), h.To)); r.Tenure() == h.From && place >= 0 {
		r.Promote(h.To, r.Epoch+1+uint64(place))
		r.Complained = h.Complained
	}
}

// Release leaves the room on no relay, at an epoch that no standby can have begun to serve.
func (r *Room) Release() {
	r.retire(r.Epoch + 1 + uint64(len(r.Standbys())))
	r.Owner, r.Clients = "", nil
	r.SetStandbys(nil)
}

// retire begins an epoch. Clients count on each standby for one of the next epochs, so the holders
// of all that are passed over become former owners.
//
// Invariant: every client that may publish to a relay is listed, under the owner or under that former owner.
func (r *Room) retire(epoch uint64) {
	// A recorder publishes nothing. One that dies with the owner's machine must not keep the room's changes pending.
	clients := slices.DeleteFunc(slices.Clone(r.Clients), func(client string) bool { return memberOf(client) == RecorderID })
	for i, relay := range append([]string{r.Owner}, r.Standbys()...) {
		if held := r.Epoch + uint64(i); held < epoch && len(clients) > 0 {
			r.Former = append(r.Former, Former{Relay: relay, Epoch: held, Clients: slices.Clone(clients)})
		}
	}
	r.Epoch, r.Survey = epoch, nil
}

// DropFormerClients takes out of the former owners' lists the clients that have left them,
// and drops each entry that is then empty. It reports whether it changed anything.
func (r *Room) DropFormerClients(hasLeft func(client string, epoch uint64) bool) (changed bool) {
	for i, former := range r.Former {
		r.Former[i].Clients = slices.DeleteFunc(former.Clients, func(client string) bool { return hasLeft(client, former.Epoch) })
		changed = changed || len(r.Former[i].Clients) < len(former.Clients)
	}
	r.Former = slices.DeleteFunc(r.Former, func(f Former) bool { return len(f.Clients) == 0 })
	return changed
}

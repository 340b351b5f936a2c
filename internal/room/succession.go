package room

import "slices"

// MaxStandbys leaves a room with a warm standby just after it has lost its owner.
const MaxStandbys = 2

// Standbys lists the standbys in the order in which they take over.
func (r Room) Standbys() []string {
	return slices.DeleteFunc([]string{r.Standby, r.SecondStandby}, func(name string) bool { return name == "" })
}

// SetStandbys keeps the first MaxStandbys of the names.
func (r *Room) SetStandbys(names []string) {
	var kept [MaxStandbys]string
	copy(kept[:], names)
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
		}
	}
}

// Promote makes a relay the owner at a higher epoch. The old owner becomes the last
// standby, so that it is warm again as soon as it returns. The clients come along.
// A standby whose epoch is passed over is dropped, or they would keep connections on which it could still serve it.
func (r *Room) Promote(owner string, epoch uint64) {
	standbys := r.Standbys()
	passedOver := min(epoch-r.Epoch-1, uint64(len(standbys)))
	successors := slices.DeleteFunc(append(standbys[passedOver:], r.Owner), func(name string) bool { return name == owner || name == "" })
	r.retire(epoch)
	r.Owner = owner
	r.SetStandbys(successors)
}

// Release leaves the room on no relay, at an epoch that no standby can have begun to serve.
func (r *Room) Release() {
	r.retire(r.Epoch + 1 + uint64(len(r.Standbys())))
	r.Owner, r.Clients = "", nil
	r.SetStandbys(nil)
}

// retire begins an epoch. Each standby holds one of the next epochs in advance, and may serve it
// before the store knows. So the holders of all that are passed over become former owners.
func (r *Room) retire(epoch uint64) {
	for i, relay := range append([]string{r.Owner}, r.Standbys()...) {
		if held := r.Epoch + uint64(i); held < epoch && len(r.Clients) > 0 {
			r.Former = append(r.Former, Former{Relay: relay, Epoch: held, Clients: slices.Clone(r.Clients)})
		}
	}
	r.Epoch = epoch
}

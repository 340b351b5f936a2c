package media

// Delivery counts a peer's packets so far: those that its reports have covered or skipped, and those of them that are known to have arrived.
type Delivery struct{ Reported, Confirmed int }

// Delivery is as of the last upkeep.
func (p *Peer) Delivery() Delivery {
	down := p.down.path.Down.Total()
	return Delivery{Reported: p.down.path.Feedback.Total().All, Confirmed: down.All - down.Lost}
}

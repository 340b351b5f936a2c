package media

import "time"

// Delivery counts a peer's packets so far: those that its reports have covered or skipped, and those of them that are known to have arrived.
type Delivery struct{ Reported, Confirmed int }

// Delivery is as of the last upkeep.
func (p *Peer) Delivery() Delivery {
	down := p.down.path.Down.Total()
	return Delivery{Reported: p.down.path.Feedback.Total().All, Confirmed: down.All - down.Lost}
}

// Queue is the one that the peer's last report shows, or zero unless it is long. On a path that began behind one, no round trip has been short.
func (p *Peer) Queue() time.Duration {
	const longQueue, longestPath = 100 * ms, 400 * ms
	last, least := p.down.path.RoundTrips()
	if queue := last - min(least, longestPath); queue > longQueue {
		return queue
	}
	return 0
}

// Losing reports whether the peer has lately missed a packet. That spans enough of even thin media to show a loss of a few percent.
func (p *Peer) Losing(now time.Duration) bool {
	const lately = 2 * time.Second
	return p.down.path.LostAt != 0 && now-p.down.path.LostAt < lately
}

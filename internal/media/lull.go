package media

import "time"

// Thin media, such as a muted class's, has lulls between its packets. Signs of life and probes would fill them with as many
// again. A link that loses nothing needs fewer, since one is sure to arrive. See journal/lulls.md.
const (
	// lull leaves room for jitter under the 250 ms at which a client checks its paths.
	lull = 160 * ms
	// A link is spotless if it has lost nothing for spotlessAfter, and has reported within reportsWithin.
	spotlessAfter, reportsWithin = 10 * time.Second, 500 * ms
)

func (p *Peer) spotless(now time.Duration) bool {
	path := &p.down.path
	return now-max(path.LostAt, p.joinedAt) > spotlessAfter && now-path.ConfirmedAt() < reportsWithin
}

// Lull is for how long after its last report a peer's silence says nothing, unless it is sent more media meanwhile.
func (p *Peer) Lull(now time.Duration) time.Duration {
	if p.down.path.AllReported() && p.spotless(now) {
		return lull
	}
	return 0
}

func (p *Peer) needsSignOfLife(now time.Duration) bool {
	quiet := now - p.down.sentAt
	return quiet > p.down.core.spaced(signOfLifeAfter) && (quiet > lull || !p.spotless(now))
}

package media

import "time"

// Thin media, such as a muted class's, has lulls between its packets. Signs of life and probes would fill them with as many
// again. A link that loses nothing needs fewer signs, since one is sure to arrive, and none needs a probe while it owes no report.
// See journal/lulls.md.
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

// SilentFrom is when a peer's silence begins to say something: once the next report could have come, and at most a lull after the last.
// While it is awaitingMedia, the next packet may bring that forward.
func (p *Peer) SilentFrom() (from time.Duration, awaitingMedia bool) {
	path := &p.down.path
	return min(max(path.ReportableAt(), path.ConfirmedAt()), path.ConfirmedAt()+lull), path.AllReported()
}

func (p *Peer) needsSignOfLife(now time.Duration) bool {
	quiet := now - p.down.sentAt
	return quiet > p.down.core.spaced(signOfLifeAfter) && (quiet > lull || !p.spotless(now))
}

package detect

import "time"

const (
	// lossMemory is in pongs, and so about 3 s on a good link. leastPongs give a first reading.
	lossMemory, leastPongs = 30, 10
	// mostPerPong keeps one outage from passing for lasting loss.
	mostPerPong = 4
	// dropMemory is in pongs of all peers, and so under half a second.
	dropMemory = 16
)

// lossMeter compares pings with pongs. It does not pair them, so a late pong makes up for its gap.
type lossMeter struct {
	unanswered   int
	pings, pongs float64
}

func (m *lossMeter) pinged() { m.unanswered++ }

func (m *lossMeter) answered() {
	const kept = 1 - 1.0/lossMemory
	m.pings, m.pongs, m.unanswered = kept*m.pings+float64(min(m.unanswered, mostPerPong)), kept*m.pongs+1, 0
}

// Loss is the share of the latest pings that a peer has not answered. It is known for one that still answers some.
func (d *Detector) Loss(now time.Duration, name string) (loss float64, known bool) {
	p := d.peers[name]
	if p == nil || p.loss.pongs < leastPongs || now-p.heard > aloneAfter {
		return 0, false
	}
	return 1 - p.loss.pongs/max(p.loss.pings, p.loss.pongs), true
}

// notePong counts the pings that it has taken to get one.
func (d *Detector) notePong(from *peer) {
	d.pingsPerPong += (float64(min(from.loss.unanswered, mostPerPong)) - d.pingsPerPong) / dropMemory
	from.loss.answered()
}

// PingsPerPong is how many it has just taken to get an answer, from the peers that still give one.
func (d *Detector) PingsPerPong() float64 { return d.pingsPerPong }

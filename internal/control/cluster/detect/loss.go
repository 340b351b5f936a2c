package detect

import "time"

const (
	// lossMemory is in pongs, and so about 3 s on a good link. leastPongs give a first reading.
	lossMemory, leastPongs = 30, 10
	// mostPerPong keeps one outage from passing for lasting loss.
	mostPerPong = 4
	// dropMemory is in pongs of all peers, and so under half a second.
	dropMemory = 16
	// lateRounds of pings take a second or two. Loss in fewer than leastRounds of them is one hitch.
	lateRounds, leastRounds = 16, 4
)

// lossMeter compares pings with pongs. It does not pair them, so a late pong makes up for its gap.
type lossMeter struct {
	unanswered   int
	lastRound    int // in which a ping was missed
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
	if round := &d.lately[d.rounds%lateRounds]; from.loss.unanswered <= mostPerPong {
		round.pings, round.pongs = round.pings+from.loss.unanswered, round.pongs+1
	}
	if from.loss.unanswered > 1 {
		from.loss.lastRound = d.rounds
	}
	from.loss.answered()
}

// PingsPerPong is how many it has just taken to get an answer, from the peers that still give one.
func (d *Detector) PingsPerPong() float64 { return d.pingsPerPong }

// tally counts the pongs of one round, and the pings that they have taken.
type tally struct{ pings, pongs int }

// RecentLoss is that of the last rounds' pings, to the peers that still answer.
type RecentLoss struct {
	Share float64
	// Everywhere says that it lasts, and meets nearly all of them, as this node's own would. Queued says that their pongs all wait a little.
	Everywhere, Queued bool
}

// RecentLoss sums up the last second or two.
func (d *Detector) RecentLoss(now time.Duration) RecentLoss {
	var pings, pongs, lossyRounds, peers, lossy, queued int
	for _, round := range d.lately {
		if pings, pongs = pings+round.pings, pongs+round.pongs; round.pings > round.pongs {
			lossyRounds++
		}
	}
	for _, p := range d.byName {
		if !p.expected(now) || now-p.heard > aloneAfter {
			continue
		}
		if peers++; d.rounds-p.loss.lastRound < lateRounds {
			lossy++
		}
		if p.delay.latest-p.delay.least >= shortQueue {
			queued++
		}
	}
	return RecentLoss{
		Share:      float64(max(0, pings-pongs)) / float64(max(1, pings)),
		Everywhere: lossyRounds >= leastRounds && 4*lossy >= 3*peers, Queued: peers > 0 && queued == peers,
	}
}

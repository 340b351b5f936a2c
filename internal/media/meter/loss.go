package meter

import "math"

const (
	// Lossy is the loss at which it pays to repeat small requests unasked.
	Lossy = 0.005
	// WorstChance is the most loss that a link in service has by chance.
	WorstChance = 0.15
	// LeastLoss and mostLoss bound what a link is taken to lose, whatever it has shown.
	LeastLoss = 0.02
	mostLoss  = 0.3
	// maxRepairShare caps the loss that is planned for.
	maxRepairShare = 0.25

	// What each upkeep keeps of the counts: about ten seconds for the share, which
	// takes many bursts to know, and one for the recent figure.
	lossMemory       = 0.99
	recentLossMemory = 0.9
)

// Plausible keeps a measured loss within what a link is taken to have.
func Plausible(loss float64) float64 { return min(max(loss, LeastLoss), mostLoss) }

// Loss measures the share of packets that a link loses, as of the last Roll.
type Loss struct {
	share, recent float64

	lost, all             int // since the last roll
	longLost, longAll     float64
	recentLost, recentAll float64
}

// Share is the loss of about the last ten seconds.
func (m *Loss) Share() float64 { return m.share }

// Recent is the loss of about the last second.
func (m *Loss) Recent() float64 { return m.recent }

// Expected assumes a bad link until it has shown what it is.
func (m *Loss) Expected() float64 {
	const enoughPackets = 200
	if m.longAll < enoughPackets {
		return max(m.share, WorstChance)
	}
	return m.share
}

// Goodput is the share of the link that repair leaves for media.
func (m *Loss) Goodput() float64 { return 1 - min(m.share, maxRepairShare) }

// Add counts packets.
func (m *Loss) Add(lost, received int) {
	m.lost += lost
	m.all += lost + received
}

// Roll takes in what was added. Call it at each upkeep.
func (m *Loss) Roll() {
	if m.all == 0 {
		return
	}
	lost, all := float64(m.lost), float64(m.all)
	m.longLost, m.longAll = m.longLost*lossMemory+lost, m.longAll*lossMemory+all
	m.recentLost, m.recentAll = m.recentLost*recentLossMemory+lost, m.recentAll*recentLossMemory+all
	m.share, m.recent = m.longLost/m.longAll, m.recentLost/m.recentAll
	m.lost, m.all = 0, 0
}

// Tally counts losses among packets. It fades with their number, not with time.
type Tally struct{ Lost, All float64 }

// Add counts a packet. The counts fade by half at twice memory.
func (t *Tally) Add(lost bool, memory float64) {
	if t.All++; lost {
		t.Lost++
	}
	if t.All > 2*memory {
		t.Fade()
	}
}

// Fade halves the counts.
func (t *Tally) Fade() { t.Lost, t.All = t.Lost/2, t.All/2 }

// Share is zero if nothing was counted.
func (t *Tally) Share() float64 { return t.Lost / max(1, t.All) }

// LeastPackets is the smallest count that says anything.
const LeastPackets = 20

// Exceeds reports whether packets are lost more often than this, by so many standard deviations.
func (t *Tally) Exceeds(share, sigmas float64) bool {
	return t.All >= LeastPackets && t.Share() > share+sigmas*math.Sqrt(share*(1-share)/t.All)
}

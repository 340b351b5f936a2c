package media

const (
	// lossyAbove is the loss at which it pays to repeat small requests unasked.
	lossyAbove = 0.005
	// What each upkeep keeps of the counts: about ten seconds for the share, which
	// takes many bursts to know, and one for the recent figure.
	lossMemory       = 0.99
	recentLossMemory = 0.9
)

// lossMeter measures the share of packets that a link loses.
type lossMeter struct {
	share, recent float64

	lost, all             int // since the last roll
	longLost, longAll     float64
	recentLost, recentAll float64
}

// expected assumes a bad link until it has shown what it is.
func (m *lossMeter) expected() float64 {
	const enoughPackets = 200
	if m.longAll < enoughPackets {
		return max(m.share, worstChance)
	}
	return m.share
}

func (m *lossMeter) add(lost, received int) {
	m.lost += lost
	m.all += lost + received
}

func (m *lossMeter) roll() {
	if m.all == 0 {
		return
	}
	lost, all := float64(m.lost), float64(m.all)
	m.longLost, m.longAll = m.longLost*lossMemory+lost, m.longAll*lossMemory+all
	m.recentLost, m.recentAll = m.recentLost*recentLossMemory+lost, m.recentAll*recentLossMemory+all
	m.share, m.recent = m.longLost/m.longAll, m.recentLost/m.recentAll
	m.lost, m.all = 0, 0
}

package meter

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

	// lossMemory is what each upkeep keeps of the counts: about ten seconds, since loss takes many bursts to know.
	lossMemory = 0.99
)

// Plausible keeps a measured loss within what a link is taken to have.
func Plausible(loss float64) float64 { return min(max(loss, LeastLoss), mostLoss) }

// Loss measures the share of packets that a link loses, as of its Link's last Roll.
type Loss struct {
	average   Average
	lost, all int // since the last roll
	total     Counts
}

// Counts are the packets of a link so far.
type Counts struct{ Lost, All int }

// LossSince is the share that was lost after an earlier count.
func (c Counts) LossSince(earlier Counts) float64 {
	return max(0, float64(c.Lost-earlier.Lost)/float64(max(1, c.All-earlier.All)))
}

// Total counts from the start.
func (m *Loss) Total() Counts { return m.total }

// Share is the loss of about the last ten seconds.
func (m *Loss) Share() float64 { return max(0, m.average.Mean) }

// Expected assumes a bad link until it has shown what it is.
func (m *Loss) Expected() float64 {
	const enoughPackets = 200
	if m.average.Weight < enoughPackets {
		return max(m.average.Mean, WorstChance)
	}
	return m.average.Mean
}

// Goodput is the share of the link that repair leaves for media.
func (m *Loss) Goodput() float64 { return 1 - min(m.average.Mean, maxRepairShare) }

// Add counts packets.
func (m *Loss) Add(lost, received int) {
	m.lost += lost
	m.all += lost + received
}

func (m *Loss) roll() {
	if m.all == 0 {
		return
	}
	share, all := float64(m.lost)/float64(m.all), float64(m.all)
	m.average.Fade(lossMemory)
	m.average.Add(share, all)
	m.total = Counts{m.total.Lost + m.lost, m.total.All + m.all}
	m.lost, m.all = 0, 0
}

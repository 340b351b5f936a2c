package bwe

import (
	"cmp"
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// A floor is put on trial once runs of loss have been floorLoss above the link's own loss for troubleFor. One download causes fewer.
	floorLoss  = 0.08
	troubleFor = 1500 * ms
	// Floors are there to compete with TCP. So less will do, if it would hold a TCP flow under starvedTCP.
	starvedTCP = 200 * unit.Kbps
	// leastOverflow is the least loss, beyond the link's own, that shows a full queue.
	leastOverflow = 0.01
	// Loss with no queue is more likely a radio's bad spell than a policer that a crowd overruns, and must last radioPatience times as long.
	radioPatience = 4
	// runsMemory is in packets: about a second of sound and thin video.
	runsMemory = 80
	// A trial cuts the estimate by trialCut, and lasts for trialFor after the last loss that is too heavy for any download.
	trialCut = 0.5
	trialFor = 3 * time.Second
	// A deep buffer may drop none of a paused viewer's small packets. While it stays full, the trial waits
	// up to deepPatience for the rest of a crowd to join. Few frames would be in time behind it anyway.
	deepPatience = 12 * time.Second
	// lateRTT is that of such a buffer: it leaves no time to repair the sound.
	lateRTT = 250 * ms
	// One that fails is repeated at once if TCP would starve. Otherwise it is repeated
	// when the time of day is a multiple of retrialEvery, so that a crowd makes it together.
	retrialEvery = time.Minute
	// leastDrain is a fall in the round trip that jitter does not explain, and drainedFor outlasts the low point of a download.
	drainedFor = time.Second
	leastDrain = 45 * ms
	// nearRTT is too short to hide a full queue, so it counts as clean whatever was lost.
	nearRTT = 100 * ms
	// crowdQueue is more than a crowd keeps up while it yields. On its link, only a longer queue can be a rival's.
	crowdQueue = 60 * ms
	// crowdProbeGap replaces probeGap there, or the probes of those who are paused would fill the link.
	crowdProbeGap = time.Second
	// crowdMemory is how long a link is taken for a crowd's.
	crowdMemory = 10 * time.Minute
)

// crowd notices a queue that overflows because many senders like this one hold to their floors, and so lose
// their sound. Each gives its floors up for a trial. A crowd's queue then drains, and a download's stays.
type crowd struct {
	runs     meter.Average // of loss
	chance   float64       // the link's loss when it was last steady
	since    time.Duration // what was sent before does not count
	trouble  time.Duration // by how much they have been too many more than not
	cleanRTT time.Duration // the least while there were few or a queue had drained, or zero
	queued   bool          // there has been a queue

	beganAt    time.Duration
	trialUntil time.Duration // zero unless one is under way
	rtt, queue time.Duration // the most in that trial
	rttLeft    time.Duration // the most in its last drainedFor
	failedIn   time.Duration // the period of the last that failed, counted from one
	knownUntil time.Duration
}

// add takes the fate of a packet that follows one which arrived.
func (c *crowd) add(sentAt time.Duration, lost bool) {
	if sentAt >= c.since {
		c.runs.Count(lost, runsMemory)
	}
}

// excuse forgets the loss so far, which a link that shrank explains. A trial would halve
// the little that is left, and stop the picture for trialFor. A crowd's loss goes on.
func (c *crowd) excuse(now time.Duration) { c.runs, c.trouble, c.since = meter.Average{}, 0, now }

// starvesTCP reports so much more that a download would get under starvedTCP, by Mathis's formula.
// In a deep buffer that is very little, and a crowd can keep one full with a loss of 3%.
func (c *crowd) starvesTCP(rtt time.Duration) bool {
	const reno, segment = 1.22, 1500
	root := reno * segment / starvedTCP.BytesIn(rtt)
	return c.runs.Mean > c.chance+max(root*root, leastOverflow) && c.runs.Exceeds(c.chance, 2)
}

func (c *crowd) onTrial() bool { return c.trialUntil != 0 }

func (c *crowd) known(now time.Duration) bool { return now < c.knownUntil }

// observe follows a report that came so long after the last. floored says that a floor holds the estimate up, or that a queue may soon earn one.
func (c *crowd) observe(now, elapsed, queue time.Duration, sender Sender, floored bool) (began, drained bool) {
	heavy, period := c.runs.Exceeds(meter.WorstChance, 2), 1+sender.TimeOfDay/retrialEvery
	if !c.onTrial() {
		c.noteTrouble(elapsed, queue, sender.RTT, sender.LeastRTT, heavy, floored)
		if began = c.trouble == troubleFor && (period != c.failedIn || c.starvesTCP(sender.RTT)); began {
			c.beganAt = now
			c.trialUntil, c.rtt, c.queue, c.trouble = now+trialFor, 0, 0, 0
		}
		return began, false
	}
	c.rtt, c.queue = max(c.rtt, sender.RTT), max(c.queue, queue)
	deep := lateRTT
	if c.failedIn == period {
		deep = unbearableQueue // it is more likely a download's, and one wait would follow another
	}
	if stillFull := sender.RTT > max(deep, c.rtt*3/4); heavy || stillFull && now-c.beganAt < deepPatience {
		c.trialUntil = now + trialFor
	}
	if c.trialUntil-now > drainedFor {
		c.rttLeft = 0
	}
	if c.rttLeft = max(c.rttLeft, sender.RTT); now < c.trialUntil {
		return false, false
	}
	if c.trialUntil, drained = 0, c.rtt-c.rttLeft > max(leastDrain, c.queue/2); drained {
		c.knownUntil = now + crowdMemory
	} else {
		c.failedIn = period
	}
	return false, drained
}

func (c *crowd) noteTrouble(elapsed, queue, rtt, leastRTT time.Duration, heavy, floored bool) {
	// The first pictures may overflow a thin link of one's own. Once that queue has drained, the round trip is a clean one, whatever was lost.
	c.queued = c.queued || queue > leastDrain
	if c.runs.Weight > runsMemory && c.runs.Mean < floorLoss/2 || c.queued && queue == 0 {
		c.cleanRTT = min(rtt, cmp.Or(c.cleanRTT, rtt))
	}
	switch {
	case !heavy && (!floored || c.runs.Mean < c.chance+floorLoss && !c.starvesTCP(rtt)):
		elapsed = -elapsed
	case rtt < cmp.Or(c.cleanRTT, min(leastRTT, nearRTT))+leastDrain:
		elapsed /= radioPatience
	}
	c.trouble = min(max(c.trouble+elapsed, 0), troubleFor)
}

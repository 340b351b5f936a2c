package media

import (
	"math"
	"math/bits"
	"time"
)

// Insurance is the copies that are sent without word that the last was lost. On a
// bad link a packet needs more tries than there are round trips before its deadline.
const (
	// blindSpacing is the time between such copies. Any much closer than a burst of
	// loss share one fate.
	blindSpacing = 65 * ms
	// lastCall is how long before its deadline a packet's last copy is due, so that
	// the pacer can still fit it in.
	lastCall = 20 * ms
	// audioDeadline is the age past which audio misses its turn in a jitter buffer.
	audioDeadline = 165 * ms

	// The risks of losing a packet for good that are accepted while tokens are
	// plentiful. A video packet takes half a second of picture with it.
	acceptedVideoRisk = 0.001
	acceptedAudioRisk = 0.03
	// plentiful is the media whose repair a bucket must hold for that. As it empties,
	// the accepted risk rises up to scarcity times.
	plentiful = 1000 * ms
	scarcity  = 100
	// blindReserve is the media whose repair insurance never touches.
	blindReserve = 150 * ms

	// silentRisk is how often overdue feedback means that the packets were lost, and not the report.
	silentRisk = 0.8
	// leastLoss is assumed of a link that has shown less.
	leastLoss = 0.02
	// neededRisk is the risk at which a copy goes ahead of new video.
	neededRisk = 0.02
	// maxChances bounds the copies on a link that loses nearly everything.
	maxChances = 5
)

// odds are what a downlink's insurance goes by.
type odds struct {
	loss     float64
	price    float64 // of tokens, from 1 to scarcity
	crowding float64
}

func (d *downlink) weighOdds() {
	plenty := min(d.demand.bytesIn(plentiful), float64(d.peer.room.budget.BurstBytes))
	d.odds = odds{
		loss:     max(d.loss.share, leastLoss),
		price:    math.Pow(scarcity, 1-min(1, float64(max(0, d.bucket.bytes())+1)/(plenty+1))),
		crowding: 1,
	}
}

// weighBacklog makes insurance dearer while packets that are surely needed wait.
func (d *downlink) weighBacklog(now time.Duration) {
	packets := d.lostBacklog
	for _, sub := range d.subscriptions {
		if sub.stream.video && sub.flowing {
			packets += int(sub.stream.packets.end - sub.deliveries.end)
		}
	}
	d.backlog = time.Duration(float64(packets*1150*8e9) / float64(d.pacer.rate))
	d.odds.crowding = math.Exp(float64(d.backlog) / float64(crowdingTime))
}

const (
	crowdingTime  = 40 * ms
	planSpacing   = 80 * ms
	backlogDoubt  = 1.0
	audioCrowding = 0.3
)

// blindCopy says when to send a packet again if no word of it comes. Waiting for
// word is cheapest, so the copies that its risk calls for are packed against its deadline.
func (sub *subscription) blindCopy(now time.Duration, record *delivery, born time.Duration) (time.Duration, urgency) {
	d := sub.down
	if !d.reported(sub) || d.silence.dark() {
		return never, spare
	}
	deadline, accepted := d.peer.room.resendDeadline(born), acceptedVideoRisk*d.odds.price
	if !sub.stream.video {
		deadline, accepted = min(deadline, born+audioDeadline), acceptedAudioRisk*math.Sqrt(d.odds.price)
	}
	when := func(risk float64, earliest time.Duration) time.Duration {
		due := never
		for chances := time.Duration(0); risk > accepted && chances < maxChances; chances++ {
			due = max(earliest, deadline-lastCall-chances*planSpacing)
			risk *= d.odds.loss
		}
		if max(due, now) > deadline {
			return never
		}
		return due
	}

	// An unknown copy counts twice: had it been lost, a NACK would most likely have come.
	doubt := d.odds.chanceOfLosing(bits.OnesCount8(uint8(record.unknown)))
	if record.unknown != 0 {
		doubt *= d.odds.loss * unknownFactor
	}
	flying := bits.OnesCount8(uint8(record.flying))
	risk := doubt * d.odds.chanceOfLosing(flying)
	due := when(risk, record.sentAt+blindSpacing)
	if sub.stream.video && record.flying == firstCopy {
		due = never // Or a long round trip would have every packet sent twice.
	}
	if flying > 0 && (sub.stream.video || record.flying == firstCopy) {
		silent := doubt * silentRisk * math.Pow(silentRepeat, float64(flying-1))
		silentFrom := record.sentAt + d.ledger.patience()
		if flying > 1 && d.silence.overdue > 0 {
			silentFrom = record.sentAt + blindSpacing
		}
		if later := when(silent, silentFrom); later <= max(due, now) {
			due, risk = later, silent
		}
	}
	if risk > neededRisk*d.odds.crowding || !sub.stream.video && risk > accepted*math.Pow(d.odds.crowding, audioCrowding) {
		return due, needed
	}
	return due, spare
}

const (
	unknownFactor = 0.4
	silentRepeat  = 0.15
)

func (o odds) chanceOfLosing(copies int) float64 {
	chance := 1.0
	for range copies {
		chance *= o.loss
	}
	return chance
}

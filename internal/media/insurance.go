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
	lastCall = 15 * ms
	// audioDeadline is the age past which audio misses its turn in a jitter buffer.
	audioDeadline = 165 * ms

	// The risks of losing a packet for good that are accepted while tokens are
	// plentiful. A video packet takes half a second of picture with it.
	acceptedVideoRisk = 0.001
	acceptedAudioRisk = 0.045
	// plentiful is the media whose repair a bucket must hold for that. As it empties,
	// the accepted risk rises up to scarcity times.
	plentiful = 1000 * ms
	scarcity  = 150
	// blindReserve is the media whose repair insurance never touches.
	blindReserve = 150 * ms

	// silentRisk is how often overdue feedback means that the packets were lost, and not the report.
	silentRisk = 0.75
	// leastLoss is assumed of a link that has shown less.
	leastLoss = 0.02
)

// odds are what a downlink's insurance goes by.
type odds struct {
	tryTime float64
	trust   float64
	loss    float64
	price   float64 // of tokens, from 1 to scarcity
}

func (d *downlink) weighOdds() {
	plenty := min(d.demand.bytesIn(plentiful), float64(d.peer.room.budget.BurstBytes))
	d.odds = odds{
		loss:  max(d.loss.share, leastLoss),
		price: math.Pow(scarcity, 1-min(1, float64(max(0, d.bucket.bytes())+1)/(plenty+1))),
	}
	d.odds.trust = min(1, trustGain*(d.suspicions.lost+5)/(d.suspicions.all+10))
	d.odds.tryTime = planFactor * float64(min(d.ledger.rtt+10*ms, 100*ms)) / -math.Log(min(d.odds.loss, 0.3))
}

const (
	silenceTime = 150 * ms
	lastCallLead = 30 * ms
	planFactor    = 1.0
	trustGain     = 2.0
	silentPerLoss = 5.0
	rankTime      = 50 * ms
	blindHandicap = 130 * ms
	leastSpacing  = 15 * ms
	audioLead     = 130 * ms
	unknownFactor = 0.07
	silentRepeat  = 0.12
	repeatLoss    = 1.3
)

// blindCopy says when to send a packet again if no word of it comes, and the risk that it is missing then.
func (sub *subscription) blindCopy(now time.Duration, record *delivery, born time.Duration) (due time.Duration, risk float64) {
	d := sub.down
	if !d.reported(sub) || d.silence.dark() || d.allocator.short && d.estimator.congested {
		return never, 0
	}
	deadline, accepted := d.peer.room.resendDeadline(born), acceptedVideoRisk*d.odds.price
	if !sub.stream.video {
		deadline, accepted = min(deadline, born+audioDeadline), acceptedAudioRisk*math.Sqrt(d.odds.price)
	}
	spaced := max(record.sentAt+leastSpacing, min(record.sentAt+blindSpacing, deadline-lastCall))
	when := func(risk float64, earliest time.Duration) time.Duration {
		if risk <= accepted {
			return never
		}
		due := max(earliest, deadline-lastCall-time.Duration(d.odds.tryTime*math.Log(risk/accepted)))
		if max(due, now) > deadline {
			return never
		}
		return due
	}

	// An unknown copy counts twice: had it been lost, a NACK would most likely have come.
	doubt := d.odds.chanceOfLosing(bits.OnesCount8(uint8(record.unknown)))
	if record.unknown != 0 && now > sub.distrustUntil {
		doubt *= d.odds.loss * unknownFactor
	}
	if record.flying&record.suspected != 0 {
		doubt *= d.odds.trust * d.odds.trust
	}
	flying := bits.OnesCount8(uint8(record.flying &^ record.suspected))
	if flying == 0 && doubt > 0.5 {
		return now, doubt
	}
	risk = doubt * d.odds.chanceOfLosing(flying)
	due = never
	if !sub.stream.video || record.flying != firstCopy || record.overtaken || flying == 0 || record.sentAt-born > lateFirst {
		due = when(risk, spaced)
	}
	if flying > 0 && (sub.stream.video || record.flying == firstCopy) {
		silent := doubt * d.odds.trust * min(silentRisk, silentPerLoss*d.odds.loss) * math.Pow(min(1, silentRepeat*math.Exp(float64(max(0, d.silence.overdue))/float64(silenceTime))), float64(flying-1))
		silentFrom := record.sentAt + d.ledger.patience()
		if flying > 1 && d.silence.overdue > 0 {
			silentFrom = spaced
		}
		if later := when(silent, silentFrom); later <= max(due, now) {
			due, risk = later, silent
		}
	}
	return due, risk
}

const lateFirst = 140 * ms

func (o odds) chanceOfLosing(copies int) float64 {
	chance := 1.0
	for range copies {
		chance *= o.loss * repeatLoss
	}
	return chance
}

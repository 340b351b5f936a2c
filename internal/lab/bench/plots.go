package bench

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/media"
)

// plottedRooms is how many of each `rooms` entry are asked for their statistics.
const plottedRooms = 5

// samplePlots follows a few rooms of each kind through the API's statistics.
func (r *run) samplePlots(ctx context.Context, start time.Duration) {
	followed := map[string]int{}
	for _, l := range r.lessons {
		if followed[l.Rooms.Name]++; followed[l.Rooms.Name] <= plottedRooms {
			r.background.Go(func() { r.plotLesson(ctx, l, start) })
		}
	}
}

func (r *run) plotLesson(ctx context.Context, l *lesson, start time.Duration) {
	totals := make([]media.PeerStats, len(l.people))
	for last := client.Now(); sleepUntil(ctx, client.Now()+scrapeEvery); {
		attempt, cancel := context.WithTimeout(ctx, scrapeEvery)
		stats, _ := r.relays.next().Stats(attempt, l.id) // a fault leaves a gap in the plot
		cancel()
		now := client.Now()
		for _, person := range stats.People {
			if p := l.named(person.ID); p != nil && person.Connected && len(person.Samples) > 0 {
				totals[p.seat] = advance(totals[p.seat], person.Samples[len(person.Samples)-1], now-last)
				r.timeline.Track(l.People[p.seat]).Sample(now, start, totals[p.seat])
			}
		}
		last = now
	}
}

// advance turns the API's rates back into the totals that a plot takes.
func advance(before media.PeerStats, s api.Sample, over time.Duration) media.PeerStats {
	return media.PeerStats{
		EstimateBps: s.EstimateBps, UplinkEstimateBps: s.UplinkEstimateBps, Tokens: s.TokenBytes,
		QueueDelay: time.Duration(s.QueueDelayMS) * time.Millisecond, PacerDelay: time.Duration(s.PacerDelayMS) * time.Millisecond,
		MediaBytes:  before.MediaBytes + uint64(float64(s.MediaBps)/8*over.Seconds()),
		ResentBytes: before.ResentBytes + uint64(float64(s.ResentBps)/8*over.Seconds()),
	}
}

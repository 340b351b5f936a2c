package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

// A relay's work goes by packets. These are the shares of each kind of stream in the 220
// packets a second of one person's usual media. Slides have few on average, but come in bursts.
const (
	largeLoad  = 0.75
	screenLoad = 0.25
	smallLoad  = 0.0625
	audioLoad  = 0.25
)

// Load is what a room takes in and sends out, in units of one person's usual video and audio.
type Load struct{ In, Out float64 }

// Loads has a room's Load under each VideoLimit.
type Loads [NoVideo + 1]Load

// Loads counts the encodings that are forwarded, or would be. Audio counts for everyone, since anyone may speak.
func (r *Room) Loads(now time.Duration) (loads Loads) {
	speakers, listeners := float64(len(r.peers)-r.Watchers()), float64(len(r.peers)-1)
	for limit := range loads {
		loads[limit] = Load{In: speakers * audioLoad, Out: speakers * listeners * audioLoad}
	}
	for _, p := range r.peers {
		for _, s := range p.up.videos {
			s.addLoads(now, &loads)
		}
	}
	return loads
}

func (s *stream) addLoads(now time.Duration, loads *Loads) {
	// A crowd must count before its cameras have started.
	if !s.source.On() && !s.up.peer.newcomer(now) {
		return
	}
	weight := largeLoad
	if s.small {
		weight = smallLoad
	} else if s.id == track.Screen {
		weight = max(screenLoad, largeLoad*s.source.ShareOfUsual())
	}
	for limit := range NoVideo {
		viewers := 0
		for _, sub := range s.subscriptions {
			if sub.claim.viewed() && sub.claim.WouldGet(&s.source, limit.ceiling(s)) {
				viewers++
			}
		}
		if viewers > 0 {
			loads[limit].In += weight
			loads[limit].Out += weight * float64(viewers)
		}
	}
}

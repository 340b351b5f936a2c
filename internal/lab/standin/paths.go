package standin

import (
	"time"

	"github.com/brightbay/brightrelay/internal/client/paths"
)

// This file follows paths.js and buffer.js in web/sdk: what the SDK does about measured loss.

const (
	// Beyond waitNearRTT, a link's loss counts for up to mostForWait times as much in how long a viewer waits.
	waitNearRTT, mostForWait = 110 * time.Millisecond, 1.4

	// A frame of the small encoding is shown once the large one has stalled for coverAfter,
	// and coverLag later than the large one's would have been.
	coverAfter, coverLag = 170 * time.Millisecond, 20 * time.Millisecond
)

// Link is what a relay has measured of one person's link since its last report.
type Link = paths.Link

// lossPath is the way from another person.
type lossPath struct{ paths.Path }

// bufferTarget is how long a camera's frames are held after their usual arrival, at the least.
func (p *lossPath) bufferTarget() time.Duration {
	const base, perLoss, least, most = 100, 730, 190, 270
	if p.Loss == 0 {
		return 0
	}
	return time.Duration(min(max(base+perLoss*p.Loss, least), most)) * time.Millisecond
}

// Report gives a Browser the relay's word on everyone's links, in the order in which they
// were added, and nil for anyone absent. It may change which cameras the person Covers.
func (p *Person) Report(links []*Link) {
	if p.demand.requested = 0; !p.camera.media.Browser || p.camera.media.NoWorker {
		return
	}
	own, others := links[p.index], -1
	for _, link := range links {
		if link != nil {
			others++
		}
	}
	for i, v := range p.views {
		if v != nil {
			v.from.Update(links[i].Weighed(waitNearRTT, 1, mostForWait), own.Weighed(waitNearRTT, 1, mostForWait))
		}
	}
	p.microphone.sound = p.microphone.sound.Next(own, others, func(yield func(*paths.Listener, *Link) bool) {
		for i, v := range p.views {
			if v != nil && !yield(&v.to, links[i]) {
				return
			}
		}
	})
}

package standin

import (
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/track"
)

// moveHolds is how long the SDK sends to a new relay what it sent to the last, whatever it is told.
const moveHolds = 3 * time.Second

// demand follows web/sdk/devices/demand.js: which of its encodings a Browser sends.
type demand struct {
	needed, requested, beforeMove track.Needs
	moving                        bool // it has a new connection, and has made no frame for it yet
	holdsUntil                    time.Duration
}

func (d *demand) moved() {
	d.needed = d.needed.With(track.Camera, 0).With(track.Screen, 0)
	d.beforeMove, d.moving = d.needed, true
}

// SetNeeds takes the relay's word on which encodings somebody needs.
func (p *Person) SetNeeds(needs track.Needs) { p.demand.needed = needs }

func (p *Person) sends(now time.Duration, stream endpoint.Stream) bool {
	d := &p.demand
	if d.moving {
		d.moving, d.holdsUntil = false, now+moveHolds
	}
	wanted := d.needed | d.requested
	if now < d.holdsUntil {
		wanted |= d.beforeMove
	}
	return !p.camera.media.Browser || wanted.Has(stream.Track, stream.Encoding)
}

package client

import (
	"time"

	"github.com/brightbay/brightrelay/internal/client/paths"
	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// copying is how the microphone is sent. It outlasts a failover, as the links do.
type copying struct {
	sound     paths.Sound
	listeners map[string]*paths.Listener // by member
}

func (c *Client) sendsCopies() bool {
	return c.encodings(Microphone)+c.encodings(ScreenAudio) > 0 && !c.conduct.NoCopies
}

// chooseCopies follows the owner's report on everyone's links.
func (c *Client) chooseCopies(report *protocol.Quality) {
	if !c.sendsCopies() {
		return
	}
	listeners, links := map[string]*paths.Listener{}, map[string]*paths.Link{}
	for member, l := range report.Others {
		listeners[member], links[member] = new(paths.Listener), linkOf(l.Recent, l.RTTMillis, l.LimitBps)
	}
	for member, known := range c.copying.listeners {
		if links[member] != nil || known.Lossy() { // they may be reconnecting
			listeners[member] = known
		}
	}
	was := c.copying.sound
	own := linkOf(report.Recent, report.RTTMillis, report.UplinkEstimateBps)
	if c.encodings(Camera)+c.encodings(Screen) == 0 {
		own.LimitBps = 0 // the estimate only follows a voice, and no picture competes with it
	}
	c.copying = copying{listeners: listeners, sound: was.Next(own, len(links), func(yield func(*paths.Listener, *paths.Link) bool) {
		for member, listener := range listeners {
			if !yield(listener, links[member]) {
				return
			}
		}
	})}
	if c.copying.sound != was && c.config.OnAudioBitrate != nil {
		c.config.OnAudioBitrate(c.copying.sound.OpusBps())
	}
}

func linkOf(loss protocol.RecentLoss, rttMillis int64, limitBps int) *paths.Link {
	return &paths.Link{DownLoss: loss.Down, UpLoss: loss.Up, RTT: time.Duration(rttMillis) * time.Millisecond, LimitBps: limitBps}
}

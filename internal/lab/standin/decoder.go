package standin

import "time"

// path tells apart the connections over which a stream has come. A decoder does
// not carry over from one to the next.
type path struct {
	// source is a sound's SSRC. A camera has one for each encoding, so for a video it counts its publisher's connections.
	source     uint32
	connection uint32 // the viewer's
}

type receivedFrame struct {
	complete time.Duration // zero until it is
	shown    time.Duration // when the jitter buffer would let it out
	lipSync  time.Duration // how long after its send its sound would
	path     path
	packets  uint16
	asked    bool // for one of its packets
}

// decodedFrame is a frame whose fate is known.
type decodedFrame struct {
	sentFrame
	ready, shown time.Duration // ready is Never if it could not be decoded
	lipSync      time.Duration
	path         path
}

func (f decodedFrame) delay() time.Duration { return f.ready - f.at }

// decoder follows what one viewer could decode of one encoding.
type decoder struct {
	log    *frameLog
	frames []receivedFrame // in step with the log
	ready  time.Duration   // when the last scored frame became decodable
	path   path
}

func newDecoder(log *frameLog) decoder {
	return decoder{log: log, frames: make([]receivedFrame, len(log.ring)), ready: Never}
}

// receive counts a packet of frame n. It returns nil if that frame needs no more.
func (d *decoder) receive(now time.Duration, n, connection uint32) *receivedFrame {
	f := &d.frames[d.log.slot(n)]
	if !d.log.holds(n) || f.complete != 0 {
		return nil
	}
	if by := (path{d.log.frame(n).connection, connection}); by != f.path {
		f.path, f.packets = by, 0
	}
	if f.packets++; f.packets == d.log.frame(n).packets {
		f.complete = now
	}
	return f
}

// decode takes frames in the order of their sending.
func (d *decoder) decode(n uint32) decodedFrame {
	sent, f := d.log.frame(n), d.frames[d.log.slot(n)]
	d.frames[d.log.slot(n)] = receivedFrame{}
	switch {
	case f.complete != 0 && sent.key:
		d.ready, d.path = f.complete, f.path
	case f.complete != 0 && f.path == d.path:
		d.ready = max(d.ready, f.complete)
	default:
		d.ready = Never
	}
	return decodedFrame{sentFrame: *sent, ready: d.ready, shown: max(d.ready, f.shown), lipSync: f.lipSync, path: f.path}
}

// overtaken reports whether a later keyframe was ready before frame n, the last
// one decoded, so that a browser would never have shown it.
func (d *decoder) overtaken(n uint32) bool {
	for n++; d.log.holds(n) && d.log.frame(n).at < d.ready; n++ {
		if complete := d.frames[d.log.slot(n)].complete; d.log.frame(n).key && complete != 0 && complete < d.ready {
			return true
		}
	}
	return false
}

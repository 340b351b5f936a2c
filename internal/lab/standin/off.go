package standin

import "time"

// offTimes is when a camera or a microphone is off: spans in rising order that do not touch.
type offTimes []Span

// add takes a span that starts no earlier than any before it.
func (o *offTimes) add(s Span) {
	if n := len(*o); n > 0 && s.From <= (*o)[n-1].To {
		(*o)[n-1].To = max((*o)[n-1].To, s.To)
		return
	}
	*o = append(*o, s)
}

func (o offTimes) contains(t time.Duration) bool { return o.on(Span{t, t + 1}) == 0 }

// on is how much of a span the device is on for.
func (o offTimes) on(s Span) time.Duration {
	on := s.overlap(s)
	for _, off := range o {
		on -= off.overlap(s)
	}
	return on
}

// Mute turns the person's camera and microphone off from now, for so long or, with
// zero, for good. As in Chromium, the camera returns with a keyframe only if one was asked for.
func (p *Person) Mute(now, lasts time.Duration) {
	off := Span{now, Never}
	if lasts > 0 {
		off.To = now + lasts
	}
	p.camera.off.add(off)
	p.microphone.off.add(off)
	p.microphone.quiet.add(off)
}

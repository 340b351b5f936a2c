package standin

import (
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

// Slides of text, as Chromium encodes them at 1080p.
const (
	screenInterval = time.Second
	framesPerPage  = 10
	stillBytes     = 4_000
	pageBytes      = 150_000 // a page turn, or a keyframe
	screenMeanBps  = 8 * (pageBytes + (framesPerPage-1)*stillBytes) / framesPerPage

	// screenRepeat is how soon a Browser repeats a still picture, so that it can answer a request for a keyframe.
	screenRepeat = 250 * time.Millisecond

	// screenHorizon outlasts a page's time on the thinnest link that could show it.
	screenHorizon = 30 * time.Second
)

// screen is a person's second video.
type screen struct {
	encoding
	canvas      bool
	due, sentAt time.Duration
	fresh       bool            // a new connection takes a frame of slides at once
	nextTurn    int             // in so many frames
	turns       []time.Duration // the one at index i ends page i
}

func newScreen(canvas bool) *screen {
	return &screen{
		encoding: encoding{stream: endpoint.Stream{Track: track.Screen}, log: newFrameLog(screenHorizon, screenRepeat)},
		canvas:   canvas,
	}
}

func (p *Person) sendScreen(now time.Duration) {
	p.settle(now)
	s := p.screen
	timestamp := wire.Ticks(s.due, codec.VP8.ClockRate)
	s.due, s.sentAt = s.due+screenInterval, now
	size := stillBytes
	if s.nextTurn--; s.nextTurn < 0 && !s.canvas {
		s.turns, s.nextTurn, size = append(s.turns, now), framesPerPage-1, pageBytes
	}
	if s.keyframeWanted {
		size = pageBytes
	}
	p.sendEncoded(now, &s.encoding, timestamp, size, len(s.turns))
	// A canvas gives frames only while it is drawn on, so a later request for a keyframe goes unanswered.
	// The SDK repeats its last frame.
	const drawnFor = 3 * time.Second
	if s.canvas && !p.camera.media.Browser && s.due > p.present.From+drawnFor {
		s.due = Never
	}
}

// repeatScreen sends a keyframe that is wanted at the SDK's next repeat of the picture. The other repeats are next to nothing, and are left out.
func (p *Person) repeatScreen(now time.Duration) {
	s := p.screen
	for ; s.sentAt != 0 && now-s.sentAt >= screenRepeat; s.sentAt += screenRepeat {
		if s.keyframeWanted && p.sends(now, s.stream) {
			p.settle(now)
			p.sendEncoded(now, &s.encoding, wire.Ticks(now, codec.VP8.ClockRate), pageBytes, len(s.turns))
		}
	}
}

// screenView is what one person receives of another's screen.
type screenView struct {
	decoder
	playback playback
	pauses   pauses
	shown    []time.Duration // when each page was first decodable
}

func newScreenView(s *screen) *screenView {
	return &screenView{decoder: newDecoder(&s.log), playback: playback{freeze: 2 * screenInterval, off: &offTimes{}}}
}

func (s *screenView) score(n uint32) {
	f := s.decode(n)
	if f.ready == Never {
		return
	}
	s.playback.play(f.ready, f.path)
	for len(s.shown) <= int(f.page) {
		s.shown = append(s.shown, Never)
	}
	s.shown[f.page] = min(s.shown[f.page], f.ready)
}

// pageWaits times the page that was up at the join, and each that was turned to in the measured time.
func (v *view) pageWaits() (waits []time.Duration) {
	together := v.together()
	if together.From >= together.To {
		return nil
	}
	wait := func(page int, from time.Duration) {
		seen := together.To
		for _, at := range v.slides.shown[min(page, len(v.slides.shown)):] {
			seen = min(seen, at)
		}
		waits = append(waits, seen-from)
	}
	atJoin := 0
	for ended, at := range v.publisher.screen.turns {
		if at < together.From {
			atJoin = ended + 1
		} else if together.within(v.viewer.room.measured).contains(at) {
			wait(ended+1, at)
		}
	}
	wait(atJoin, together.From)
	return waits
}

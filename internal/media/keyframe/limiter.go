// Package keyframe knows a video's recent keyframes, and decides when its publisher is asked for another.
package keyframe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	ms = time.Millisecond

	// keyframeGap is the least time between keyframes. Chromium ignores a request
	// that comes sooner.
	keyframeGap = 300 * ms
	// Whoever asks, a publisher gets a few requests in a row and then one a second:
	// each keyframe costs every viewer five frames' worth of bits.
	keyframeBurst      = 3
	keyframesPerSecond = 1
	// A viewer's first seconds decide whether they resume in time, and their bucket is
	// still empty. So newcomers have a reserve beyond that limit, which comes back slowly.
	newcomerKeyframes = 4
	newcomerPerSecond = 0.05
	// One viewer may cause a few keyframes in a row, and then one in two seconds.
	viewerBurst     = 4
	viewerPerSecond = 0.5

	// On a lossy link a request is repeated, about one burst of loss apart. The
	// publisher takes requests within keyframeGap as one.
	requestEchoGap = 40 * ms

	// A video that sends nothing is a camera that is off, or a still picture that a request
	// would bring. The wait between requests doubles up to longestIdleGap, and they use up no limit.
	longestIdleGap = 5 * time.Second
)

// requestEchoes is how often a request is repeated on a link with this loss.
func requestEchoes(loss float64) int {
	const lossPerEcho, mostEchoes = 0.06, 3
	return min(int(loss/lossPerEcho), mostEchoes)
}

// Quota is what one viewer may still ask of one video. The zero Quota is full.
type Quota struct{ allowance meter.Allowance }

// Answer is what became of a viewer's wish for a keyframe.
type Answer uint8

// The answers.
const (
	Joined  Answer = iota // one was wanted already
	Granted               // one is wanted on this viewer's behalf
	Refused               // the viewer's quota is spent
)

// Limiter is the one way to ask a publisher for a keyframe of a video. It asks until one comes.
type Limiter struct {
	wanted    bool
	nextAt    time.Duration
	askedAt   time.Duration
	echoes    int
	idleGap   time.Duration // added to the wait, since the video has sent nothing
	allowance meter.Allowance

	newcomerWants bool
	reserve       meter.Allowance
}

// Want is for the relay's own need, which no quota limits.
func (l *Limiter) Want(now time.Duration) {
	if !l.wanted {
		l.wanted, l.nextAt = true, max(l.nextAt, now)
	}
}

// WantFor is for a viewer's need. A newcomer spends no quota.
func (l *Limiter) WantFor(now time.Duration, quota *Quota, newcomer bool) Answer {
	l.newcomerWants = l.newcomerWants || newcomer
	switch {
	case l.wanted:
		return Joined
	case newcomer || quota.allowance.Take(now, 1, viewerPerSecond, viewerBurst-1):
		l.Want(now)
		return Granted
	}
	return Refused
}

// Cancel stops asking.
func (l *Limiter) Cancel() { l.wanted, l.newcomerWants, l.echoes = false, false, 0 }

// Arrived takes the first packet of a keyframe.
func (l *Limiter) Arrived(now time.Duration) {
	l.Cancel()
	l.nextAt = max(l.askedAt+keyframeGap, now+keyframeGap/2)
}

// Wake takes a video's first packet after a silence.
func (l *Limiter) Wake(now time.Duration) {
	l.idleGap, l.nextAt = 0, min(l.nextAt, max(now, l.askedAt+keyframeGap+requestEchoGap))
}

// DueAt is when to call Due.
func (l *Limiter) DueAt() time.Duration {
	if !l.wanted {
		return unit.Never
	}
	return l.nextAt
}

// Due reports whether to send a request now, and whether it is a new one and no echo.
// loss is that of the way to the publisher, and sending says that the video is.
func (l *Limiter) Due(now time.Duration, loss float64, sending bool) (due, fresh bool) {
	if now < l.DueAt() {
		return false, false
	}
	switch fresh = l.echoes == 0; {
	case !fresh:
		l.echoes--
	case !sending:
		l.idleGap = min(2*l.idleGap+requestEchoGap, longestIdleGap)
	case !l.permit(now):
		l.nextAt = now + requestEchoGap
		return false, false
	}
	if fresh {
		l.askedAt, l.echoes = now, requestEchoes(loss)
	}
	l.nextAt = l.askedAt + keyframeGap + max(requestEchoGap, l.idleGap)
	if l.echoes > 0 {
		l.nextAt = now + requestEchoGap
	}
	return true, fresh
}

func (l *Limiter) permit(now time.Duration) bool {
	return l.allowance.Take(now, 1, keyframesPerSecond, keyframeBurst-1) ||
		l.newcomerWants && l.reserve.Take(now, 1, newcomerPerSecond, newcomerKeyframes-1)
}

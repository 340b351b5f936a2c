package media

import "time"

const (
	// keyframeGap is the least time between keyframes. Chromium ignores a request
	// that comes sooner.
	keyframeGap = 300 * ms
	// Whoever asks, a publisher gets a few requests in a row and then one a second:
	// each keyframe costs every viewer five frames' worth of bits.
	keyframeBurst      = 3
	keyframesPerSecond = 1
	// A viewer's first seconds decide whether they resume in time, and their bucket is
	// still empty. So newcomers have a reserve beyond that limit, which comes back slowly.
	newcomerFor       = 3 * time.Second
	newcomerKeyframes = 4
	newcomerPerSecond = 0.05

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

// keyframeLimiter is the one way to ask a publisher for a keyframe. It asks
// until one comes.
type keyframeLimiter struct {
	wanted    bool
	nextAt    time.Duration
	askedAt   time.Duration
	echoes    int
	idleGap   time.Duration // added to the wait, since the video has sent nothing
	allowance allowance

	newcomerWants bool
	reserve       allowance
}

func (k *keyframeLimiter) want(now time.Duration) {
	if !k.wanted {
		k.wanted, k.nextAt = true, max(k.nextAt, now)
	}
}

func (k *keyframeLimiter) cancel() { k.wanted, k.newcomerWants, k.echoes = false, false, 0 }

func (k *keyframeLimiter) arrived(now time.Duration) {
	k.cancel()
	k.nextAt = max(k.askedAt+keyframeGap, now+keyframeGap/2)
}

// wake takes a video's first packet after a silence.
func (k *keyframeLimiter) wake(now time.Duration) {
	k.idleGap, k.nextAt = 0, min(k.nextAt, max(now, k.askedAt+keyframeGap+requestEchoGap))
}

func (k *keyframeLimiter) dueAt() time.Duration {
	if !k.wanted {
		return never
	}
	return k.nextAt
}

// due reports whether to send a request now.
func (k *keyframeLimiter) due(now time.Duration, echoes int, sending bool, core *Core) bool {
	switch {
	case now < k.dueAt():
		return false
	case k.echoes > 0:
		k.echoes--
	case !sending:
		core.count(KeyframesRequested)
		k.askedAt, k.echoes = now, echoes
		k.idleGap = min(2*k.idleGap+requestEchoGap, longestIdleGap)
	case k.allowance.take(now, 1, keyframesPerSecond, keyframeBurst-1),
		k.newcomerWants && k.reserve.take(now, 1, newcomerPerSecond, newcomerKeyframes-1):
		core.count(KeyframesRequested)
		k.askedAt = now
		k.echoes = echoes
	default:
		k.nextAt = now + requestEchoGap
		return false
	}
	k.nextAt = k.askedAt + keyframeGap + max(requestEchoGap, k.idleGap)
	if k.echoes > 0 {
		k.nextAt = now + requestEchoGap
	}
	return true
}

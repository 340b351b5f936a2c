package bwe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// framePace sends a usual frame in one tick. journal/gathering.md has what that gains.
const framePace = 4 * MaxPublish

// FramePace is the pace of a link that is known to be fast, and else zero. Pairs of packets must have come at that rate.
// They do through a policer or a crowd too, which takes seconds to find. So the link must never have shown a limit, nor lately have lost part of a burst.
func (e *Estimator) FramePace(now time.Duration) unit.Rate {
	if e.EverLimited() || e.overload.age < baseSpan || e.delay.ordered || e.pairs.rate() < framePace || e.rushLostAt != 0 && now-e.rushLostAt < limitMemory {
		return 0
	}
	return framePace
}

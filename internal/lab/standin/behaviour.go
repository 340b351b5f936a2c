package standin

import (
	"time"

	"github.com/brightbay/brightrelay/internal/endpoint"
)

var behaviours = map[string]endpoint.Quirks{
	"slow":          {NACKDelay: 600 * time.Millisecond},
	"greedy":        {NACKEverything: 10},
	"mute":          {NoFeedback: true},
	"keyframe_spam": {KeyframeEvery: 50 * time.Millisecond},
}

// Quirks is how a scenario's behaviour departs from Chromium. "normal" has none.
func Quirks(behaviour string) endpoint.Quirks { return behaviours[behaviour] }

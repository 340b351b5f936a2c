package school

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/stalls"
)

// aftermath is how long the burst that follows a stall disturbs the link.
const aftermath = 2 * time.Second

// span is in the time of client.Now.
type span struct{ from, to time.Duration }

// host stalls the students, the tutors and the link alike.
type host struct{ stalls *stalls.Record }

func watchStalls(t *testing.T) host { return host{stalls.Watch(t)} }

// disturbed reports whether a stall can have delayed or dropped what was sent in a span.
func (h host) disturbed(sent span) bool {
	return h.stalls.Between(sent.from-aftermath, sent.to+lateAfter)
}

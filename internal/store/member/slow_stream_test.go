package member

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

// Nothing is committed until the append has arrived, and a reset starts it again.
func TestAMemberLeavesASlowStreamTimeForALargeAppend(t *testing.T) {
	const appendTakes, readTakes = 10 * time.Second, readPause + readTimeout // 1 MB at 100 kB a second
	var failed failedReads
	var sentFor time.Duration
	for waited := time.Duration(0); waited < time.Minute && sentFor < appendTakes; waited += readTakes {
		if sentFor += readTakes; failed.blameStreams(7, 7, 7) {
			sentFor = 0
		}
	}
	knownbug.Expect(t, "full-links-stall-the-log", func(t testing.TB) {
		if sentFor < appendTakes {
			t.Error("it has not arrived after a minute")
		}
	})
}

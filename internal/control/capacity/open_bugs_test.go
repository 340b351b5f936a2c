package capacity

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestARelayForwardsNoMoreThanItsCapacity(t *testing.T) {
	l := newLink(520, Network{Streams: 1000})
	l.run(10 * Window)
	knownbug.Over(t, "capacity-is-exceeded-after-a-death", "the streams that it carries", TrafficOf(l.rooms, 0, 0, Window).Carried, 1000, 1050)
}

// In a second, the relay used a tenth of the core, and process 8 all but a tick of the rest.
func TestTimeOfWorkUnderSchedIdleIsLeftToARelay(t *testing.T) {
	const schedIdle = " 5"
	mount := procWith(t, "cpu0 94 0 5 1 0 0\n", "0", "0")
	stat := "8 (job) R 1 8 8 0 -1 4194304 90 0 0 0 89 0 0 0 20 0 1 0 100" + strings.Repeat(" 0", 18) + schedIdle + strings.Repeat(" 0", 11) + "\n"
	if err := os.CopyFS(mount, fstest.MapFS{"8/stat": {Data: []byte(stat)}}); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "full-beside-idle-priority-work", func(t testing.TB) {
		if idle, _ := Idle(mount); Left(1, 0.1, idle.Seconds()) < 0.99 {
			t.Errorf("only %v counts as left", idle)
		}
	})
}

package capacity

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestARelayForwardsNoMoreThanItsCapacity(t *testing.T) {
	l := newLink(520, Network{Streams: 1000})
	l.run(10 * Window)
	knownbug.Expect(t, "capacity-is-exceeded-after-a-death", func(t testing.TB) {
		if carried := TrafficOf(l.rooms, 0, 0, Window).Carried; carried > 1000 {
			t.Errorf("it carries %v streams", carried)
		}
	})
}

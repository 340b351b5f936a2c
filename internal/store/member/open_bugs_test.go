package member

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/disk"
)

func TestAMemberStartsIfFourOfFiveAnswer(t *testing.T) {
	leaderless := status{Running: true, State: disk.State{Store: current, Last: disk.Position{Term: 2, Index: 9}, Term: 4}}
	answers := map[string]status{"a": {State: leaderless.State}, "b": leaderless, "c": leaderless, "d": leaderless}
	knownbug.Expect(t, "restart-between-cut-members", func(t testing.TB) {
		if _, err := decideByDisks("a", []string{"a", "b", "c", "d", "e"}, answers); err != nil {
			t.Error(err)
		}
	})
}

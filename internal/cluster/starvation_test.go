package cluster

import (
	"testing"
	"time"
)

func TestOnlyARelayThatStarvedOfTakingRoomsRefusesMore(t *testing.T) {
	const starvedFrom = time.Hour
	for _, c := range []struct {
		why                string
		relievedAgo, after time.Duration
		want               bool
	}{
		{"it is still starved", time.Hour, starvedLasts / 2, false},
		{"it has recovered", time.Hour, starvedLasts, true},
		{"it carried the last rooms well at first", 5 * time.Second, 5 * time.Second, true},
		{"the last rooms starved it", time.Second, 50 * time.Second, false},
		{"that was long ago", time.Second, 2 * time.Minute, true},
	} {
		s := starvation{relieved: starvedFrom - c.relievedAgo}
		s.note(starvedFrom)
		if got := s.mayRelieve(starvedFrom + c.after); got != c.want {
			t.Errorf("%s: takes rooms is %v", c.why, got)
		}
	}
}

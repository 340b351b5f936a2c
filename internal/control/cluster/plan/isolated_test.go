package plan

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
)

func TestADialDoesWellToWaitThroughAnElectionButNotAtANodeThatIsCutOff(t *testing.T) {
	const election = 2 * time.Second
	for name, c := range map[string]struct {
		storeless time.Duration
		peers     *detect.Report // nil if they are silent
		want      bool
	}{
		"a slow call":         {500 * time.Millisecond, &detect.Report{}, true},
		"an election":         {election, &detect.Report{Storeless: election - detect.PingEvery}, true},
		"no quorum":           {2 * election, &detect.Report{Storeless: 2 * election}, false},
		"cut from the store":  {election, &detect.Report{}, false},
		"cut from everything": {election, nil, false},
	} {
		f := newFixture(3)
		for peer := range f.reports {
			if c.peers == nil {
				delete(f.reports, peer)
			} else {
				f.reports[peer] = *c.peers
			}
		}
		f.storeless = true
		if f.run(c.storeless); f.ExpectsStore(f.now) != c.want {
			t.Errorf("%s: it is not %v", name, c.want)
		}
	}
}

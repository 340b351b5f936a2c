package plan

import (
	"fmt"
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

func TestACrowdWaitsOutASlowStoreUnlessOtherNodesWouldServeIt(t *testing.T) {
	const slow, stuck = 2 * time.Second, 10 * time.Second
	for name, c := range map[string]struct {
		storeless      time.Duration
		prompt, silent int // of eight peers. The rest are like this node.
		want           bool
	}{
		"only this node's calls are slow": {slow, 8, 0, true},
		"few nodes get an answer":         {stuck, 2, 0, true},
		"a zone is lost too":              {stuck, 0, 3, true},
		"cut from the store":              {stuck, 8, 0, false},
		"on the smaller side of a cut":    {stuck, 0, 6, false},
	} {
		f := newFixture(9)
		for i := range 8 {
			peer := fmt.Sprint("n", i+1)
			if i >= c.prompt {
				f.reports[peer] = detect.Report{Storeless: c.storeless}
			}
			if i < c.silent {
				delete(f.reports, peer)
			}
		}
		f.storeless = true
		if f.run(c.storeless); f.HoldsCrowd(f.now) != c.want {
			t.Errorf("%s: it is not %v", name, c.want)
		}
	}
}

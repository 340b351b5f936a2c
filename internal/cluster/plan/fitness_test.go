package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/token"
)

func TestOnlyARelayWhoseKeysAreOutnumberedIsUnfit(t *testing.T) {
	for name, c := range map[string]struct {
		keys  []string // this relay's first
		unfit bool
	}{
		"one of four":           {[]string{"x y", "a b", "a b", "a b"}, true},
		"beside that one":       {[]string{"a b", "x y", "a b", "a b"}, false},
		"two against two":       {[]string{"x y", "x y", "a b", "a b"}, false},
		"all differ":            {[]string{"a", "b", "c", "d"}, false},
		"a rotation ahead":      {[]string{"b c a", "a b", "a b", "a b"}, false},
		"a rotation behind":     {[]string{"a b", "b c a", "b c a", "b c a"}, false},
		"two ahead":             {[]string{"c d b", "a b", "a b", "a b"}, true},
		"among earlier release": {[]string{"a b", "", "", ""}, false},
	} {
		f := newFixture(len(c.keys))
		f.SetTokenKeys(token.KeyIDs(c.keys[0]))
		for i, keys := range c.keys[1:] {
			report := f.reports[fmt.Sprint("n", i+1)]
			report.TokenKeys = keys
			f.reports[fmt.Sprint("n", i+1)] = report
		}
		f.run(time.Second)
		if f.CheckTokenKeys(f.now); f.Report(f.now).Draining != c.unfit || (f.Signer(f.now) != "n0") != c.unfit {
			t.Errorf("%s: unfit for %q, with %s to sign", name, f.Unfit(), f.Signer(f.now))
		}
	}
}

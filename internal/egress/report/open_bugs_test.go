package report

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

// The rig's relay takes its clock for checked, as the only node of a cluster does.
func TestALoneNodeWhoseClockJumpsKeepsItsReports(t *testing.T) {
	var before, after int
	synctest.Test(t, func(t *testing.T) {
		a, b, c := startRelays(t, nil, func(*Config) {})
		c.teach(10 * time.Second)
		for _, r := range []*relay{a, b, c} {
			r.stop()
		}
		c.sweep(t.Context())
		before = countParts(c.places()[0])
		c.config.Now = func() time.Time { return time.Now().Add(365 * day) }
		c.sweep(t.Context())
		after = countParts(c.places()[0])
	})
	knownbug.Expect(t, "lone-clock-is-trusted", func(t testing.TB) {
		if after < before {
			t.Errorf("%d of its %d parts are left", after, before)
		}
	})
}

package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestStarvedMembersKeepStoringFromTheStartOfARush(t *testing.T) {
	const able = 200 // changes a second
	least := able
	synctest.Test(t, func(*testing.T) {
		s := newCrowdedStore(oneAtATime(time.Second / able))
		for range 12 {
			least = min(least, s.offer(12, 6*able, 1))
		}
		time.Sleep(CallTimeout)
	})
	knownbug.Expect(t, "starved-member-collapses", func(t testing.TB) {
		if least < able/2 {
			t.Errorf("%d were stored in its worst second", least)
		}
	})
}

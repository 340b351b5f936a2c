package cluster

import "testing"

func TestTakeoverGoesOnWhileTheOwnerFlickersBetweenDeadAndStarved(t *testing.T) {
	for _, c := range []struct {
		began, present cause
		want           bool
	}{
		{ownerStarved, ownerDead, true},
		{ownerDead, ownerStarved, true},
		{ownerDead, "", false},
		{ownerStarved, "", false},
		{ownerDead, ownerDraining, false},
	} {
		if got := c.began.standsAs(c.present); got != c.want {
			t.Errorf("begun as %q and now %q: goes on is %v", c.began, c.present, got)
		}
	}
}

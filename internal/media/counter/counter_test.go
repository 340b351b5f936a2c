package counter

import "testing"

func TestEveryCounterHasItsOwnName(t *testing.T) {
	seen := map[string]bool{"": true}
	for c := range Len {
		if seen[c.String()] {
			t.Errorf("counter %d is named %q", c, c)
		}
		seen[c.String()] = true
	}
}

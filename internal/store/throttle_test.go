package store

import (
	"testing"
	"time"
)

func TestANodeRefusesItsOwnExcessUntilTheStoreRecovers(t *testing.T) {
	var th throttle
	now := time.Unix(1e9, 0)
	fill := func() int {
		for th.running < maxChanges && th.begin(now) {
			continue
		}
		return th.running
	}
	drain := func() {
		for th.running > 0 {
			th.end()
		}
	}
	if n := fill(); n != maxChanges {
		t.Fatalf("only %d changes begin before any refusal", n)
	}
	for range 100 { // the refusals of one crowd
		th.cut(now)
	}
	if drain(); fill() < maxChanges/2 || th.running == maxChanges {
		t.Errorf("%d begin after one crowd", th.running)
	}
	for range 30 {
		now = now.Add(cutEvery)
		th.cut(now)
	}
	if drain(); fill() == 0 || th.running > 4 {
		t.Errorf("%d begin in a lasting overload", th.running)
	}
	if now = now.Add(7 * doubleEvery); fill() != maxChanges {
		t.Errorf("%d begin after it", th.running)
	}
}

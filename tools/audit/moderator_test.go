package main

import (
	"math/rand/v2"
	"testing"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

func TestAModeratedLessonHasTwoCamerasToLockBesideAnyAssistant(t *testing.T) {
	for version, want := range map[int][2]int{3: {2, 0}, 4: {2, 1}} {
		values := (&lesson{kind: moderatedKind}).moderatedValues(version, rand.New(rand.NewPCG(1, 1)))
		var cameras, assistants int
		for _, member := range members(values)[1:] { // the first is never limited
			if values[member+record.LimitsSuffix].Limits.Assistant {
				assistants++
			} else {
				cameras++
			}
		}
		if [2]int{cameras, assistants} != want {
			t.Errorf("version %d has %d cameras to lock and %d assistants, want %v", version, cameras, assistants, want)
		}
	}
}

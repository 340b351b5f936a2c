//go:build !race

package scenarios_test

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

func TestTheStormMeetsItsBoundsWithAllOfItsSubscribers(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("storm")
	if err != nil {
		t.Fatal(err)
	}
	play(t, s)
}

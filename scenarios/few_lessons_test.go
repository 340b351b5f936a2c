package scenarios_test

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

// Among many lessons, one that collapses is lost in the mean.
func TestUplinksMeetTheirBoundsInFewLessonsToo(t *testing.T) {
	for name, count := range map[string]int{"muted-publisher": 4, "thin-uplinks": 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Load(name)
			if err != nil {
				t.Fatal(err)
			}
			for i := range s.Rooms {
				s.Rooms[i].Count = count
			}
			play(t, s)
		})
	}
}

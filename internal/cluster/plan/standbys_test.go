package plan

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/cluster/detect"
)

func TestStandbysEvenOutAndThenStayPut(t *testing.T) {
	f := newFixture(4)
	for i := range 90 {
		f.write(running(fmt.Sprint(i), 2, "n0", []string{"n1", "n1", "forgotten"}[i%3]))
	}
	f.write(running("0", 4, "n0", "n1"))
	for range 40 {
		f.upkeep()
	}
	for range 40 {
		if f.upkeep() > 0 {
			t.Fatal("standbys keep changing")
		}
	}
	count := map[string]int{}
	for i := range 90 {
		count[f.room(fmt.Sprint(i)).Standby]++
	}
	if len(count) != 3 || slices.Max(slices.Collect(maps.Values(count))) > 40 {
		t.Errorf("rooms by first standby = %v", count)
	}
}

func TestADrainGoesRoundAStandbyThatIsFull(t *testing.T) {
	for _, test := range []struct {
		spaces   []int // on n1 and so on
		standbys []string
		want     string
	}{
		{[]int{11, 0, 12}, []string{"n1", "n2"}, "n3"},
		{[]int{11, 0}, []string{"n1", "n2"}, "n1"},
		{[]int{11, 12}, []string{"n2", "n1"}, "n2"},
	} {
		f := newFixture(1 + len(test.spaces))
		for i, space := range test.spaces {
			f.reports[fmt.Sprint("n", i+1)] = detect.Report{Reserved: 100 - space, Capacity: 100, Cores: 1}
		}
		f.Stop(f.now)
		f.write(running("four", 4, "n0", test.standbys...))
		for range 3 * time.Second / UpkeepEvery {
			f.upkeep()
		}
		if got := f.room("four").Standby; got != test.want {
			t.Errorf("%+v: got %s", test, got)
		}
	}
}

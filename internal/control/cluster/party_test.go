package cluster

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestJoinersShareAWriteButNeverOneThatBeganBeforeThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ps := parties{last: map[string]*party{}}
		var sizes []int
		admit := func(joiners []*joiner) (room.Room, error) {
			read := room.Room{Used: time.Now()}
			sizes = append(sizes, len(joiners))
			time.Sleep(100 * time.Millisecond)
			return read, nil
		}
		var all sync.WaitGroup
		for range 8 {
			all.Go(func() {
				arrived := time.Now()
				if read, _ := ps.join(&joiner{}, admit); read.Used.Before(arrived) {
					t.Error("a joiner was judged by an earlier read")
				}
			})
			time.Sleep(time.Millisecond)
		}
		all.Wait()
		if len(sizes) != 2 || sizes[0]+sizes[1] != 8 || len(ps.last) != 0 {
			t.Errorf("parties of %v, and %d left over", sizes, len(ps.last))
		}
	})
}

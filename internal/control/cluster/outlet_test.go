package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
)

// The socket is Linux's default, which holds each datagram for a machine that is off for 3 s.
func TestMachinesThatAreOffNeitherFillTheSocketNorHideAPeerThatReturns(t *testing.T) {
	const size, datagram, heldFor = 212_992, 832, 3 * time.Second
	for _, test := range []struct {
		off, each int // datagrams in each round
		returns   bool
	}{{16, 1, true}, {50, 1, true}, {1, 400, true}, {400, 1, false}} {
		o, now, returned := newOutlet(nil), time.Now(), 0
		var held []time.Time
		for range time.Minute / detect.PingEvery {
			now = now.Add(detect.PingEvery)
			held = slices.DeleteFunc(held, func(sent time.Time) bool { return now.Sub(sent) >= heldFor })
			for i := range test.off * test.each {
				if o.admits(now, fmt.Sprint(i%test.off), len(held)*datagram, size) {
					held = append(held, now)
				}
			}
			if o.heardAt["live"] = now; len(held)*datagram >= size || !o.admits(now, "live", len(held)*datagram, size) {
				t.Fatalf("%+v: with %d datagrams held, a live peer gets none", test, len(held))
			}
			if o.admits(now, "returning", len(held)*datagram, size) {
				returned++
			}
		}
		if test.returns && returned < 60 {
			t.Errorf("%+v: a silent peer got %d datagrams in a minute", test, returned)
		}
	}
}

func TestNothingIsWrittenToAFullSocket(t *testing.T) {
	o := newOutlet(nil)
	if o.heard("live"); o.admits(time.Now(), "live", 1<<20, 1<<20) {
		t.Error("the write would block")
	}
}

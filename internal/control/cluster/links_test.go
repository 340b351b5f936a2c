package cluster

import (
	"fmt"
	"testing"

	"github.com/brightbay/brightrelay/internal/dataplane/shard"
	"github.com/brightbay/brightrelay/internal/store"
)

func TestRelaysAgreeOnAFewKeepersAndMoveOnlyAFailedOnesNetworks(t *testing.T) {
	relays, reports := make([]store.Relay, 40), make([]shard.LinkReport, 4000)
	for i := range relays {
		relays[i].Name = fmt.Sprint("relay", i)
	}
	for i := range reports {
		reports[i].Network = uint64(i)
	}
	keepers := func(l *links, self string) map[uint64]string {
		of, divided := map[uint64]string{}, l.divide(reports, relays, self)
		for keeper, some := range divided {
			if len(divided) != linkKeepers || len(some) > 2*len(reports)/linkKeepers {
				t.Fatalf("one of %d keepers has %d networks", len(divided), len(some))
			}
			for _, r := range some {
				of[r.Network] = keeper
			}
		}
		return of
	}
	var other links
	other.failed.Store("relay2", true)
	before, after := keepers(&links{}, "relay20"), keepers(&other, "relay30")
	for network, keeper := range before {
		if moved := after[network] != keeper; moved != (keeper == "relay2") {
			t.Fatalf("network %d went from %s to %s", network, keeper, after[network])
		}
	}
	if alone := other.divide(reports, relays[2:3], "relay30"); len(alone["relay30"]) != len(reports) {
		t.Errorf("with no keeper left, it kept %d", len(alone["relay30"]))
	}
}

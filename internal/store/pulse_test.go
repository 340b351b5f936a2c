package store

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestAPulseIsWrittenForRelease06AndEstimatesNothingHere(t *testing.T) {
	stopped := time.Unix(1_900_000_000, 0).UTC()
	for before, ceased := range map[pulse]room.Millis{
		{}:            0,
		{At: stopped}: room.MillisOf(stopped),
		{At: stopped.Add(time.Minute), Stopped: stopped, Idle: true}: room.MillisOf(stopped),
	} {
		p, now := before, stopped.Add(time.Hour)
		for range 2 {
			now = now.Add(3 * time.Second)
			if !p.renew(now) || p.renew(now.Add(2*time.Second)) { // which is a node of that release's turn
				t.Errorf("%+v is renewed too seldom or too often", before)
			}
			stored, _ := json.Marshal(p)
			var earlier struct {
				At, Stopped time.Time
				Idle        bool
			}
			p = pulse{}
			if json.Unmarshal(stored, &earlier) != nil || json.Unmarshal(stored, &p) != nil || !earlier.At.Equal(now) || earlier.Idle || !earlier.Stopped.Equal(before.Stopped) || p.ceased() != ceased {
				t.Errorf("%+v becomes %s", before, stored)
			}
		}
	}
}

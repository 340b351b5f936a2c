package sim

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestABlipBetweenZonesMovesNoLessonThatHasJustBegun(t *testing.T) {
	skipUnderRace(t)
	knownbug.Expect(t, "blip-moves-a-cold-lesson", func(t testing.TB) {
		for seed := range uint64(8) {
			w := newWorld(seed, 12, 3, 600)
			w.run(3 * time.Second)
			w.fill(0.1, time.Second)
			w.run(time.Second)
			heal := w.inflictOnAll(setApart, w.zoneOf(pick(w, w.nodes)))
			w.run(time.Second)
			heal()
			if w.run(5 * time.Second); len(w.moves) > 0 {
				t.Fatalf("seed %d moved rooms: %v", seed, w.moves)
			}
		}
	})
}

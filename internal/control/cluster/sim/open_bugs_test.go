package sim

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestABlipBetweenZonesMovesNoLessonThatHasJustBegun(t *testing.T) {
	skipUnderRace(t)
	moved := 0
	for seed := uint64(0); seed < 8 && moved == 0; seed++ {
		w := newWorld(seed, 12, 3, 600)
		w.run(3 * time.Second)
		w.fill(0.1, time.Second)
		w.run(time.Second)
		heal := w.inflictOnAll(setApart, w.zoneOf(pick(w, w.nodes)))
		w.run(time.Second)
		heal()
		w.run(5 * time.Second)
		moved = len(w.moves)
	}
	knownbug.Over(t, "blip-moves-a-cold-lesson", "the count of rooms that moved", moved, 0, 4)
}

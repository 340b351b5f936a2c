package bench

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/timed"
)

func TestRoommatesWhoArriveApartSeeEachOtherOnlyOnceBothAreIn(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	result := play(t, parse(t, thinMedia+`
warmup: 0s
duration: 4s
rooms:
  - {name: together, start: 0s, people: [{count: 2, link: clean}]}
  - {name: apart, start: 0s, arrive_over: 3s, people: [{count: 2, link: clean}]}
`), Options{})
	wantRightAnswers(t, result)
	rooms := result.Part.Score.Rooms
	if together, apart := rooms["together"].Audio.All, rooms["apart"].Audio.All; 2*apart >= together {
		t.Errorf("%d packets of sound were due to those who came apart, and %d to the others", apart, together)
	}
}

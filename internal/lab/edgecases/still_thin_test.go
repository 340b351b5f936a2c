package edgecases

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

// A limit that lapses is tried again, also on a link that has not grown. The bounds are what a link that is left alone has.

func TestASchoolThatStaysTightKeepsItsSound(t *testing.T) {
	t.Parallel()
	got := simulate(t, `
duration: 120s
links: {wide: {down: 20Mbps, up: 20Mbps}, desk: {down: 20Mbps}}
shared: {school: {down: 3Mbps, queue: 400ms}}
rooms: [{name: pairs, count: 8, people: [{link: wide}, {link: desk, via: school, camera: false}]}]`, sim.Options{})
	knownbug.Over(t, "tight-school-floods-itself", "the share of late sound", got.Report.Total.LateAudio, 0.001, 0.012)
}

func TestAProbeDoesNotMistakeAPolicersBucketForRoom(t *testing.T) {
	t.Parallel()
	got := simulate(t, browsers+`
duration: 120s
links:
  wide: {down: 20Mbps, up: 20Mbps}
  policed: {down: 1200kbps, up: 2Mbps, loss: 3%, burst: 20ms, delay: 20ms, queue: 0ms, bucket: 300ms}
rooms: [{name: pairs, count: 8, people: [{link: wide, camera: false, screen: true}, {link: policed, camera: false}]}]`, sim.Options{})
	knownbug.Over(t, "probe-fools-a-policer", "the keyframes in a minute", got.Report.Total.KeyframesMadePerMin, 1.5, 5)
}

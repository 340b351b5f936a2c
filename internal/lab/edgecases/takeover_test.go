package edgecases

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/sim"
)

// Each bound on ten seconds leaves 0.4 s for the takeover itself.

func TestASlowViewerKeepsTheTutorThroughATakeover(t *testing.T) {
	t.Parallel()
	playWith(t, `
duration: 10s
warmup: 20s
links: {slow: {down: 2Mbps}}
rooms: [{name: class, count: 3, people: [{link: clean}, {count: 3, link: slow}]}]
expect: {class.late_tutor_frames: {max: 0.08}}
`, sim.Options{Takeover: time.Second})
}

func TestATakeoverDoesNotFloodASharedLink(t *testing.T) {
	t.Parallel()
	r := playWith(t, `
duration: 10s
warmup: 20s
media: {adapts: true, client: sdk}
shared: {campus: {down: 0.4x, up: 2x, queue: 300ms}}
rooms: [{name: behind, count: 6, join_over: 5s, people: [{link: clean}, {count: 3, link: wifi2, via: campus}]}]
expect: {campus.peak_load: {max: 1.3}, behind.late_audio: {max: 0.05}}
`, sim.Options{Takeover: time.Second})
	if worst := r.Total.ResumeMaxMS; worst == 0 || worst > 3000 {
		t.Errorf("the worst resume took %v ms", worst)
	}
}

func TestAVideoThatOnlyTheLastOwnerHadNoRoomForReturnsInTime(t *testing.T) {
	t.Parallel()
	playWith(t, `
duration: 10s
links: {home: {delay: 25ms}}
rooms: [{name: pair, count: 3, people: [{link: clean}, {link: home}]}]
events: [{at: 0s, set_link: home, to: {down: 200kbps}, for: 5s}]
expect: {pair.late_tutor_frames: {min: 0.5, max: 0.75}} # the 5 s, and 2.5 to return
`, sim.Options{Takeover: 5 * time.Second})
}

// Its sound and the tutor's picture take 0.96 of the link.
func TestAViewerWithNoPictureIsGivenOneThatBarelyFits(t *testing.T) {
	t.Parallel()
	play(t, `
duration: 10s
warmup: 20s
links: {slow: {down: 1900kbps}}
rooms: [{name: class, count: 3, people: [{link: clean}, {count: 3, link: slow}]}]
expect: {class.late_tutor_frames: {max: 0.1}, class.late_audio: {max: 0.005}}
`, nil)
}

func TestViewersWhoseSharesFallAreNotSentMore(t *testing.T) {
	t.Parallel()
	play(t, `
duration: 20s
warmup: 20s
media: {adapts: true, client: sdk}
shared: {campus: {down: 0.4x, up: 2x, queue: 300ms}}
rooms: [{name: behind, count: 6, join_over: 5s, people: [{link: clean}, {count: 3, link: wifi2, via: campus}]}]
expect: {behind.late_frames: {max: 0.003}}
`, nil)
}

func TestALimitThatALinkHasOutgrownIsNotPassedOn(t *testing.T) {
	t.Parallel()
	for at := 8 * time.Second; at <= 10*time.Second; at += 500 * ms { // as the last pictures return
		worst := simulate(t, `
duration: `+(at+5*time.Second).String()+classAfterADip, sim.Options{Takeover: at}).Report.Total.ResumeMaxMS
		if worst == 0 || worst > 2000 {
			t.Errorf("after a takeover at %v, the worst resume took %v ms", at, worst)
		}
	}
}

const classAfterADip = `
warmup: 3s
links: {home: {delay: 25ms, loss: 0.15, burst: 30ms, lossy_publish: false}}
rooms: [{name: class, people: [{count: 7, link: clean}, {link: home}]}]
events: [{at: 0s, set_link: home, to: {down: 700kbps}, for: 4s}]
`

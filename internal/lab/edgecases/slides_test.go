package edgecases

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/sim"
)

// slowestPage loses the student's reports for so long just before each page of the tutor's screen.
func slowestPage(t *testing.T, silence time.Duration) (took time.Duration) {
	const student, videoBytes, stillPackets, lead = 1, 900, 10, 50 * time.Millisecond
	var frameAt, pageAt time.Duration
	var packets int
	simulate(t, `
duration: 30s
warmup: 15s
media: {client: sdk, adapts: true}
links: {wide: {down: 10Mbps, up: 10Mbps, delay: 15ms}}
rooms: [{name: lecture, people: [{link: wide, camera: false, screen: true}, {link: wide, camera: false}]}]
`, sim.Options{Tap: func(p sim.Packet) bool {
		if p.Up && len(p.Data) > videoBytes {
			if packets++; p.Now-frameAt > 900*time.Millisecond {
				frameAt, packets = p.Now, 0
			} else if packets > stillPackets {
				pageAt = frameAt
			}
		}
		if !p.Up && len(p.Data) > videoBytes && p.At > 0 && frameAt == pageAt {
			took = max(took, p.Now-pageAt)
		}
		untilPage := pageAt + 10*time.Second - p.Now
		return p.At < 0 || p.Person != student || !p.Up || !p.RTCP || untilPage < lead || untilPage > lead+silence
	}})
	return took
}

// A link that has just turned lossy loses a few reports in a row, which passes for an outage.
// A page that then left at the gentle pace would spend its time for repair in the relay's queue.
func TestOnlyALongOutageSlowsTheNextPageOfSlides(t *testing.T) {
	usual, brief, long := slowestPage(t, 0), slowestPage(t, 160*time.Millisecond), slowestPage(t, 400*time.Millisecond)
	if usual == 0 || brief > usual*11/10 || long < usual*13/10 {
		t.Errorf("a page takes %v, %v after a brief outage, and %v after a long one", usual, brief, long)
	}
}

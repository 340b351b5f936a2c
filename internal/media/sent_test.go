package media

import (
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestBytesAreCountedUnderWhatTheViewerShows(t *testing.T) {
	p := newPresentation(t)
	const packetBytes = 28 + 12 + 8 + 2 + 16 // IP and UDP, RTP, its transport-wide number, the payload and the tag
	for _, c := range []struct {
		camera, screen track.Size
		want           map[Counter]uint32
	}{
		{track.Large, track.Off, map[Counter]uint32{counter.SentCamera: largeCamera}},
		{track.Small, track.Large, map[Counter]uint32{counter.SentThumbnail: smallCamera, counter.SentScreen: screen}},
		{track.Covered, track.Off, map[Counter]uint32{counter.SentCamera: largeCamera, counter.SentCover: smallCamera}},
	} {
		p.view(track.Screen, c.screen)
		p.adapt(c.camera)
		p.settled()
		before := p.viewer.Stats().Sent
		p.play()
		for cause := counter.SentCamera; cause <= counter.SentScreen; cause++ {
			i := cause - counter.SentCamera
			if got, want := p.viewer.Stats().Sent[i]-before[i], packetBytes*p.seen.packets[c.want[cause]]; int(got) != want || c.want[cause] != 0 && got == 0 {
				t.Errorf("with a camera that is %s, %s is %d, not %d", c.camera, cause, got, want)
			}
		}
	}
	both := p.viewer.Stats().Sent
	for i, bytes := range p.presenter.Stats().Sent {
		both[i] += bytes
	}
	if all := p.room.core.Counters[counter.SentCamera : counter.SentFeedback+1]; !slices.Equal(all, both[:]) || all[len(all)-1] == 0 {
		t.Errorf("the core counted %v, and its peers %v", all, both)
	}
}

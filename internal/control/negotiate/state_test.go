package negotiate

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestATrackThatIsNotPublishedShowsAsMuted(t *testing.T) {
	for layout, want := range map[track.Layout]protocol.State{
		track.NewLayout():                               {AudioMuted: true, VideoMuted: true},
		track.NewLayout(track.Microphone):               {VideoMuted: true},
		track.NewLayout(track.Camera):                   {AudioMuted: true},
		track.NewLayout(track.Microphone, track.Camera): {},
	} {
		if got, _ := new(Room).Join(Config{Layout: layout}).Describe(protocol.State{}); got != want {
			t.Errorf("%q: %+v", layout, got)
		}
	}
}

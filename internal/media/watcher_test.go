package media

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/track"
)

// newWatched is a presentation whose viewer may be a watcher, beside a member of the class.
func newWatched(t *testing.T, watcher bool, video track.Source) *presentation {
	p := newPresentation(t)
	p.viewer.SetAccess(p.now, Access{Watcher: watcher})
	p.view(video, track.Large)
	p.room.Join(p.now, PeerConfig{Output: &recorder{}}).View(p.now, p.presenter, video, track.Large)
	p.settled()
	p.play()
	return p
}

func TestASlowWatcherDoesNotLowerThePublishersRate(t *testing.T) {
	for _, watcher := range []bool{false, true} {
		p := newWatched(t, watcher, track.Camera)
		before := p.presenter.up.limit(p.now)
		p.viewer.down.allocator.Shed(p.now, allocate.Link{Usable: unit.Kbps})
		p.viewer.down.allocator.ShareOut(unit.Mbps, bwe.FillShare)
		if after := p.presenter.up.limit(p.now); (after == before) != watcher {
			t.Errorf("watcher %v: the limit went from %v to %v", watcher, before, after)
		}
	}
}

func TestAWatcherWhosePictureKeepsBreakingGetsFewKeyframes(t *testing.T) {
	for _, c := range []struct {
		watcher     bool
		video       track.Source
		ssrc        uint32
		least, most int
	}{{false, track.Camera, largeCamera, 25, 60}, {true, track.Camera, largeCamera, 6, 8}, {true, track.Screen, screen, 2, 3}} {
		p, keyframes := newWatched(t, c.watcher, c.video), 0
		for end := p.now + time.Minute; p.now < end; {
			sub := p.viewer.down.subscriptionTo(c.ssrc)
			sub.Break(p.now, sub.stream.packets.End()-1)
			asked, _ := p.play()
			keyframes += len(asked)
		}
		if keyframes < c.least || keyframes > c.most {
			t.Errorf("%+v: %d keyframes in a minute", c, keyframes)
		}
	}
}

func TestARecorderWaitsOnlySecondsForAKeyframe(t *testing.T) {
	for _, c := range []struct {
		video   track.Source
		ssrc    uint32
		longest time.Duration
		most    int
	}{{track.Camera, largeCamera, 4 * time.Second, 27}, {track.Screen, screen, 7 * time.Second, 14}} {
		p, keyframes := newWatched(t, true, c.video), 0
		p.viewer.SetAccess(p.now, Access{Watcher: true, Recorder: true})
		for last, end := p.now, p.now+time.Minute; p.now < end; {
			sub := p.viewer.down.subscriptionTo(c.ssrc)
			sub.Break(p.now, sub.stream.packets.End()-1)
			if asked, _ := p.play(); len(asked) > 0 {
				keyframes, last = keyframes+len(asked), p.now
			}
			if p.now-last > c.longest || keyframes > c.most {
				t.Fatalf("%+v: it has waited %v, after %d keyframes", c, p.now-last, keyframes)
			}
		}
	}
}

func TestAWatcherWithACoverCostsTheClassOneLargeKeyframeAMinute(t *testing.T) {
	p, keyframes := newWatched(t, true, track.Camera), 0
	p.adapt(track.Covered)
	p.settled()
	for end := p.now + 2*time.Minute; p.now < end; {
		sub := p.viewer.down.subscriptionTo(largeCamera)
		sub.Break(p.now, sub.stream.packets.End()-1)
		asked, seen := p.play()
		if keyframes += len(asked); !slices.Contains(seen, smallCamera) {
			t.Fatalf("the watcher sees %v", seen)
		}
	}
	if keyframes != 2 {
		t.Errorf("%d keyframes in two minutes", keyframes)
	}
}

func TestAWatcherOfTheSmallPictureLeavesTheClassItsSharperCover(t *testing.T) {
	for _, watcher := range []bool{false, true} {
		p := newPresentation(t)
		p.adapt(track.Covered)
		other := p.room.Join(p.now, PeerConfig{Output: &recorder{}})
		other.SetAccess(p.now, Access{Watcher: watcher})
		other.View(p.now, p.presenter, track.Camera, track.Small)
		if p.settled(); (p.asked.needs&track.CoverOnly != 0) != watcher {
			t.Errorf("watcher %v: the needs are %b", watcher, p.asked.needs)
		}
	}
}

func TestOnlyAViewerWithoutAV1WhoIsHeldToTheSmallEncodingHasNoOtherPicture(t *testing.T) {
	for _, c := range []struct {
		playsAV1 bool
		size     track.Size
		only     bool
	}{{false, track.Small, true}, {true, track.Small, false}, {false, track.Covered, false}} {
		p := newPresentation(t)
		p.viewer.config.PlaysAV1 = c.playsAV1
		if p.adapt(c.size); p.viewer.down.subscriptionTo(smallCamera).onlyPicture() != c.only {
			t.Errorf("%+v", c)
		}
	}
}

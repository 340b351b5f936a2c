package media

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/track"
)

func adaptiveViews(t track.Track, size track.Size) []track.View {
	views := t.Views(size)
	for i := range views {
		views[i].Adaptive = size != track.Off
	}
	return views
}

// adapt views the camera as someone who shows whichever encoding has the newest frame.
func (p *presentation) adapt(size track.Size) {
	p.viewer.ViewEncodings(p.now, p.presenter, adaptiveViews(presenterTracks[0], size))
}

// ignoreRequests sends some encodings for a time with no keyframe, and returns those that reached the viewer.
func (p *presentation) ignoreRequests(d time.Duration, ssrcs ...uint32) (seen []uint32) {
	p.seen.packets = map[uint32]int{}
	for end := p.now + d; p.now < end; p.now += TickInterval {
		p.seq++
		for _, ssrc := range ssrcs {
			p.publish(ssrc, false)
		}
		p.room.Tick(p.now)
	}
	return slices.Sorted(maps.Keys(p.seen.packets))
}

// settled returns the encodings that the viewer gets once any switch is over.
func (p *presentation) settled() []uint32 {
	p.play()
	p.play()
	_, seen := p.play()
	return seen
}

func (p *presentation) needed() (ssrcs []uint32) {
	for rank, e := range presenterTracks[0].Encodings {
		if p.asked.needs.Has(track.Camera, rank) {
			ssrcs = append(ssrcs, e.SSRC)
		}
	}
	return ssrcs
}

func TestTheOldEncodingFlowsUntilTheNewOnesKeyframe(t *testing.T) {
	p := newPresentation(t)
	p.adapt(track.Large)
	p.settled()
	for _, c := range []struct {
		size     track.Size
		from, to uint32
	}{{track.Small, largeCamera, smallCamera}, {track.Large, smallCamera, largeCamera}} {
		p.adapt(c.size)
		if p.ignoreRequests(time.Second, largeCamera, smallCamera); len(p.seen.packets) != 1 || p.seen.packets[c.from] < 195 {
			t.Errorf("before the %s keyframe the viewer gets %v", c.size, p.seen.packets)
		}
		if seen := p.settled(); !slices.Equal(seen, []uint32{c.to}) {
			t.Errorf("after it: %v", seen)
		}
	}
}

func TestALargeEncodingThatIsBeingLeftCostsNoKeyframe(t *testing.T) {
	p := newPresentation(t)
	p.adapt(track.Large)
	p.settled()
	p.adapt(track.Small)
	p.asked.rtcp = nil
	p.seq++ // a packet that never comes
	p.ignoreRequests(2*time.Second, largeCamera, smallCamera)
	for _, request := range packetsOf[*rtcp.PictureLossIndication](t, &p.asked) {
		if request.MediaSSRC == largeCamera {
			t.Fatal("it was asked for one")
		}
	}
}

func TestALackOfCPUMakesACameraSmallAndRepeatingTheViewDoesNotUndoThat(t *testing.T) {
	p := newPresentation(t)
	p.view(track.Screen, track.Large)
	for _, c := range []struct {
		limit VideoLimit
		tutor bool
		want  []uint32
	}{
		{SmallStudents, false, []uint32{smallCamera, screen}},
		{SmallStudents, true, []uint32{largeCamera, screen}},
		{SmallCameras, true, []uint32{smallCamera, screen}},
		{TutorVideo, true, []uint32{smallCamera, screen}},
		{TutorVideo, false, []uint32{screen}},
		{NoVideo, true, nil},
		{AllVideo, false, []uint32{largeCamera, screen}},
	} {
		p.presenter.SetTutor(c.tutor)
		foreseen := p.room.Loads(p.now)[c.limit]
		p.room.LimitVideo(c.limit)
		p.play()
		p.adapt(track.Large)
		if seen := p.settled(); !slices.Equal(seen, c.want) || p.seen.paused[track.Camera] != (len(c.want) < 2) {
			t.Errorf("%+v: saw %v, and paused are %v", c, seen, p.seen.paused)
		}
		want := 2 * audioLoad
		for _, ssrc := range c.want {
			want += map[uint32]float64{largeCamera: largeLoad, smallCamera: smallLoad, screen: screenLoad}[ssrc]
		}
		if got := p.room.Loads(p.now)[c.limit]; got.Out != want || c.limit != SmallStudents && foreseen != got {
			t.Errorf("%+v: the load is %v, was foreseen as %v, and should send %v", c, got, foreseen, want)
		}
	}
}

func TestAViewerWhoPlaysOnlyWhatItAskedForIsNeverSentAnotherEncoding(t *testing.T) {
	p := newPresentation(t)
	p.view(track.Camera, track.Large)
	p.room.LimitVideo(SmallCameras)
	if seen := p.settled(); !slices.Equal(seen, []uint32{largeCamera}) {
		t.Errorf("saw %v", seen)
	}
}

func TestAPublisherIsToldWhichEncodingsAnybodyNeeds(t *testing.T) {
	p := newPresentation(t)
	if p.play(); !slices.Equal(p.needed(), []uint32{largeCamera}) {
		t.Errorf("while viewers may still be on their way: %v", p.needed())
	}
	for _, c := range []struct {
		size track.Size
		want []uint32
	}{
		{track.Off, nil}, {track.Small, []uint32{smallCamera}}, {track.Covered, []uint32{largeCamera, smallCamera}},
		{track.Large, []uint32{largeCamera}}, {track.Off, nil},
	} {
		p.adapt(c.size)
		if seen := p.settled(); !slices.Equal(p.needed(), c.want) || !slices.Equal(seen, c.want) {
			t.Errorf("%s: needed are %v, and seen %v", c.size, p.needed(), seen)
		}
		if coverOnly := p.asked.needs&track.CoverOnly != 0; coverOnly != (c.size == track.Covered) {
			t.Errorf("%s: the small encoding is only a cover: %v", c.size, coverOnly)
		}
	}
}

func TestACoveredViewerWaitsForALatePacketAndGetsItOnce(t *testing.T) {
	for size, wantKeyframe := range map[track.Size]bool{track.Large: true, track.Covered: false} {
		p := newPresentation(t)
		p.adapt(size)
		p.settled()
		p.play()
		counts := &p.room.core.Counters
		asked, late := counts[counter.KeyframesRequested], p.seq+1
		p.seq++
		p.publish(smallCamera, false)
		p.ignoreRequests(550*ms, largeCamera, smallCamera)
		p.asked.rtcp = nil
		p.ignoreRequests(140*ms, largeCamera, smallCamera)
		stillAsked := len(p.asked.rtcp) > 0 && len(packetsOf[*rtcp.TransportLayerNack](t, &p.asked)) > 0
		if got := counts[counter.KeyframesRequested] > asked; got != wantKeyframe || stillAsked == wantKeyframe {
			t.Errorf("%s: asked for a keyframe %v, and still for the packet %v", size, got, stillAsked)
		}
		if wantKeyframe {
			continue
		}
		p.seq, late = late, p.seq
		p.publish(largeCamera, false)
		p.seq, late = late, p.seq
		if p.ignoreRequests(150 * ms); p.seen.packets[largeCamera] != 1 {
			t.Errorf("the late packet came as %v", p.seen.packets)
		}
		p.viewer.ReceiveRTCP(p.now, wire.AppendNACK(nil, 1, largeCamera, []uint16{late}))
		if seen := p.ignoreRequests(50 * ms); len(seen) > 0 || counts[counter.KeyframesRequested] != asked+1 {
			t.Errorf("once it is lost, %v are sent, and %d keyframes asked for", seen, counts[counter.KeyframesRequested]-asked)
		}
	}
}

func TestASmallEncodingLeavesAQueueBeforeALargeOnesOlderPackets(t *testing.T) {
	p := newPresentation(t)
	p.adapt(track.Covered)
	p.settled()
	next := p.seq + 1
	for range 300 {
		p.seq++
		p.publish(largeCamera, false)
	}
	p.ignoreRequests(20 * ms)
	p.seq = next
	p.publish(smallCamera, false)
	if p.ignoreRequests(2 * TickInterval); p.seen.packets[smallCamera] != 1 || p.viewer.down.subscriptionTo(largeCamera).waiting(p.now) == 0 {
		t.Errorf("sent %v", p.seen.packets)
	}
}

func TestALossyPublisherIsAskedForASmallEncodingsNextPacketOnceItIsOverdue(t *testing.T) {
	p := newPresentation(t)
	p.adapt(track.Covered)
	p.play()
	p.presenter.up.link.Up.Add(1000, 1000)
	p.play()
	next := p.seq + 1
	asked := func(d time.Duration) bool {
		p.asked.rtcp = nil
		p.ignoreRequests(d, largeCamera)
		return len(p.asked.rtcp) > 0 && slices.ContainsFunc(packetsOf[*rtcp.TransportLayerNack](t, &p.asked), func(n *rtcp.TransportLayerNack) bool {
			return n.MediaSSRC == smallCamera && n.Nacks[0].PacketID == next
		})
	}
	if early, due := asked(70*ms), asked(30*ms); early || !due {
		t.Errorf("within a frame's interval: %v; after it: %v", early, due)
	}
	if asked(400 * ms); asked(time.Second) {
		t.Error("it is still asked when the encoding has stopped")
	}
}

func TestAnIdleVideoGetsAWholeKeyframeBeforeItsNumbersRunHalfACycleAhead(t *testing.T) {
	for name, size := range map[string]track.Size{"hidden": track.Off, "small": track.Small} {
		p := newPresentation(t)
		p.adapt(track.Large)
		p.play()
		p.adapt(size)
		p.settled()
		keyframes, packets := 0, 0
		const seconds = 3 * halfCycle / int(time.Second/TickInterval)
		for range seconds {
			asked, _ := p.play()
			if packets += p.seen.packets[largeCamera]; slices.Contains(asked, largeCamera) {
				keyframes++
			}
		}
		if keyframes < 3 || keyframes > 5 || packets > 40 {
			t.Errorf("%s: in three half cycles, %d keyframes and %d packets", name, keyframes, packets)
		}
	}
}

func TestAnEncodingThatNobodyNeedsAnyMoreIsNotAskedForAKeyframe(t *testing.T) {
	p := newPresentation(t)
	p.adapt(track.Small)
	p.ignoreRequests(time.Second)
	p.adapt(track.Off)
	p.ignoreRequests(200 * ms)
	p.asked.rtcp = nil
	if asked, _ := p.play(); len(asked) > 0 {
		t.Errorf("asked for %v", asked)
	}
}

func TestAViewerWhoCannotDecodeAVideoThatReturnsOutOfStepIsToldToReconnect(t *testing.T) {
	for _, c := range []struct {
		withheld     int
		asksAfter    time.Duration
		wantDesynced bool
	}{{40_000, time.Second, true}, {40_000, 8 * time.Second, false}, {30_000, time.Second, false}, {70_000, time.Second, false}} {
		p := newPresentation(t)
		p.adapt(track.Large)
		p.play()
		p.adapt(track.Off)
		p.ignoreRequests(time.Duration(c.withheld)*TickInterval, largeCamera)
		p.adapt(track.Large)
		p.play()
		p.ignoreRequests(c.asksAfter, largeCamera)
		p.viewer.ReceiveRTCP(p.now, wire.AppendPLI(nil, 1, largeCamera))
		if p.ignoreRequests(200*ms, largeCamera); p.seen.desynced != c.wantDesynced {
			t.Errorf("%+v: desynced is %v", c, p.seen.desynced)
		}
	}
}

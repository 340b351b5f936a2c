package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/track"
)

var (
	smallCamera = endpoint.Stream{Track: track.Camera, Encoding: 1}
	screen      = endpoint.Stream{Track: track.Screen}
)

// The camera has 12 to 15, and the screen 16 and 17.
func newPresenter(t *testing.T, config endpoint.Config) *rig {
	config.Tracks, config.ScreenBps = endpoint.NewTracks("microphone,camera,camera,screen", own.Audio), 500_000
	return newRig(t, config)
}

func TestEachEncodingHasItsOwnResendsAndKeyframes(t *testing.T) {
	r := newPresenter(t, endpoint.Config{FirstSeq: new(uint16(7))})
	for _, stream := range []endpoint.Stream{camera, smallCamera, screen} {
		r.WriteVideo(r.now, stream, 0, true, keyStart)
	}
	r.wait(10 * ms)
	for ssrc, stream := range map[uint32]endpoint.Stream{12: camera, 14: smallCamera, 16: screen} {
		r.nack(ssrc, 7)
		r.wait(ms)
		r.tell(&rtcp.PictureLossIndication{MediaSSRC: ssrc})
		if resent := r.rtp[len(r.rtp)-1].packet.SSRC; resent != ssrc+1 || r.asked != stream {
			t.Errorf("%v: resent under %d, and a keyframe was asked of %v", stream, resent, r.asked)
		}
	}
}

func TestAPageDoesNotHoldUpTheCamera(t *testing.T) {
	r := newPresenter(t, endpoint.Config{})
	for range 100 {
		r.WriteVideo(r.now, screen, 0, false, make([]byte, 1000))
	}
	r.WriteVideo(r.now, camera, 0, true, keyStart)
	r.wait(time.Second)
	if at := slices.Index([]uint32{r.rtp[0].packet.SSRC, r.rtp[1].packet.SSRC}, own.Video); at < 0 || len(r.rtp) != 101 {
		t.Errorf("the camera's packet was not among the first two of %d", len(r.rtp))
	}
}

func TestAScreenTakesItsShareOfTheRateOnlyWhileItSends(t *testing.T) {
	r := newPresenter(t, endpoint.Config{Adapts: true})
	for _, step := range []struct {
		remb    float32
		sending bool
		want    int
	}{{800_000, true, 356_000}, {1_600_000, true, 924_000}, {1_600_000, false, 1_424_000}} {
		r.wait(3 * time.Second)
		if step.sending {
			r.WriteVideo(r.now, screen, 0, true, middle)
		}
		if r.tell(&rtcp.ReceiverEstimatedMaximumBitrate{Bitrate: step.remb, SSRCs: []uint32{own.Video}}); r.target != step.want {
			t.Errorf("%+v: the camera got %d", step, r.target)
		}
	}
}

func TestABrowserSendsFortyMillisecondsOfItsPaceAtOnce(t *testing.T) {
	r := newRig(t, endpoint.Config{Browser: true})
	r.wait(time.Second)
	start := r.now
	for range 60 {
		r.WriteVideo(r.now, camera, 0, false, make([]byte, 1000))
	}
	r.wait(time.Second)
	// Its estimate is twice the camera's rate, so the pace is 7.5 Mbit/s.
	if first, second := r.rtp[38].at-start, r.rtp[41].at-start; first != 0 || second < 40*ms || second > 42*ms || r.rtp[59].at != r.rtp[41].at {
		t.Errorf("the 39th packet left after %v, and the 42nd after %v", first, second)
	}
}

func TestAMutedBrowserReportsOnceASecond(t *testing.T) {
	r := newRig(t, endpoint.Config{Browser: true})
	r.WriteVideo(r.now, camera, 0, true, keyStart)
	r.wait(2 * time.Second)
	r.rtcp = nil
	r.wait(30 * time.Second)
	if reports := len(sent[*rtcp.SenderReport](r)); reports < 25 || reports > 35 {
		t.Errorf("%d reports in 30 s", reports)
	}
}

func TestATrackThatIsOffIsReportedButNeitherDeliveredNorAskedFor(t *testing.T) {
	r := newRig(t, endpoint.Config{})
	r.frame(1, keyStart)
	r.View(other.tracks()[1], track.Off, r.deliver)
	r.wait(time.Second)
	r.rtcp = nil
	r.frame(500, deltaStart)
	r.wait(3 * time.Second)
	if len(r.delivered) != 1 || len(r.plis()) > 0 || len(r.nackTimes(2)) > 0 || len(sent[*rtcp.TransportLayerCC](r)) != 1 {
		t.Errorf("%d delivered; sent %v", len(r.delivered), r.rtcp)
	}
}

func TestASmallViewDeliversOnlyTheLastEncoding(t *testing.T) {
	r := newRig(t, endpoint.Config{})
	r.View(track.Track{Source: track.Screen, Encodings: []track.Encoding{{SSRC: 99}, {SSRC: other.Video}}}, track.Large, r.deliver)
	r.frame(1, keyStart)
	r.View(track.Track{Source: track.Screen, Encodings: []track.Encoding{{SSRC: 99}, {SSRC: other.Video}}}, track.Small, r.deliver)
	r.frame(2, keyStart)
	if len(r.delivered) != 1 || r.delivered[0].Seq != 2 || r.delivered[0].Stream != (endpoint.Stream{Track: track.Screen, Encoding: 1}) {
		t.Errorf("delivered %+v", r.delivered)
	}
}

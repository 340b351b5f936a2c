package media

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestAVideoThatIsSwitchedOffReachesNobodyThoughItIsSent(t *testing.T) {
	p := newPresentation(t)
	p.presenter.SetOff(p.now, []track.Source{track.Screen})
	p.view(track.Camera, track.Large)
	p.view(track.Screen, track.Large)
	for _, c := range []struct {
		off  []track.Source
		seen []uint32
	}{
		{[]track.Source{track.Screen}, []uint32{largeCamera}},
		{[]track.Source{track.Camera}, []uint32{screen}},
		{track.Sources, nil},
		{nil, []uint32{largeCamera, screen}},
	} {
		p.presenter.SetOff(p.now, c.off)
		if _, seen := p.play(); !slices.Equal(seen, c.seen) {
			t.Errorf("with %v off, the viewer got %v", c.off, seen)
		}
	}
}

func TestAKeyframeThatCameWhileOffIsNotShownLater(t *testing.T) {
	p := newPresentation(t)
	p.view(track.Camera, track.Large)
	p.presenter.SetOff(p.now, track.Sources)
	p.play()
	p.seq++
	p.publish(largeCamera, true)
	p.presenter.SetOff(p.now, nil)
	if p.room.Tick(p.now + TickInterval); len(p.seen.packets) > 0 {
		t.Errorf("the viewer got %v", p.seen.packets)
	}
}

func TestAMutedMicrophoneIsNotForwardedAndCostsNoListenerItsConnection(t *testing.T) {
	const voice = 50
	p := newPresentation(t)
	listener, own := &recorder{}, &recorder{}
	speaker := p.room.Join(p.now, PeerConfig{
		Output: own, Tracks: []track.Track{{Source: track.Microphone, Codec: track.Opus, Encodings: []track.Encoding{{SSRC: voice}}}},
	})
	p.viewer.View(p.now, speaker, track.Microphone, track.Large)
	p.room.Join(p.now, PeerConfig{Output: listener}).View(p.now, speaker, track.Microphone, track.Large)
	speak := func(packets int) (heard int) {
		p.seen.packets = map[uint32]int{}
		for range packets {
			p.now, p.seq = p.now+20*ms, p.seq+1
			speaker.ReceiveRTP(p.now, append(wire.AppendRTPHeader(nil, wire.RTP{PayloadType: codec.Opus.PayloadType, Seq: p.seq, SSRC: voice}), 0xf8))
			p.room.Tick(p.now)
		}
		return p.seen.packets[voice]
	}
	speak(10)
	for _, muted := range []int{100, 20_000, 20_000} {
		speaker.SetOff(p.now, track.Sources)
		if heard := speak(muted); heard > 0 {
			t.Errorf("%d of %d muted packets were forwarded", heard, muted)
		}
		speaker.SetOff(p.now, nil)
		if heard := speak(10); heard != 10 || listener.desynced || own.desynced {
			t.Errorf("after %d muted packets, %d of 10 were forwarded, and desynced is %v and %v", muted, heard, listener.desynced, own.desynced)
		}
	}
	speaker.SetOff(p.now, track.Sources)
	if heard := speak(widestGap - maxSkipped); heard > 0 || listener.desynced || !own.desynced {
		t.Errorf("%d muted packets were forwarded; the listener reconnects: %v, the speaker: %v", heard, listener.desynced, own.desynced)
	}
}

// wiretap keeps what a peer is sent.
type wiretap struct {
	recorder
	packets [][]byte
}

func (w *wiretap) SendRTP(header, payload []byte, _ uint64, _ time.Duration) {
	w.packets = append(w.packets, slices.Concat(header, payload))
}

func TestATrackThatIsOffSendsNoPacketOfTheRelaysOwn(t *testing.T) {
	for source, format := range map[track.Source]*codec.Codec{track.Microphone: codec.Opus, track.Camera: codec.VP8} {
		const ssrc = 50
		p, tap := newPresentation(t), &wiretap{}
		speaker := p.room.Join(p.now, PeerConfig{Output: &recorder{}, Tracks: plainTracks(ssrc)})
		listener := p.room.Join(p.now, PeerConfig{Output: tap})
		listener.viewAll(p.now, speaker)
		own := map[track.Source]uint32{track.Microphone: ssrc, track.Camera: ssrc + 1}[source]
		send := func(packets int) {
			for range packets {
				p.now, p.seq = p.now+20*ms, p.seq+1
				header := wire.AppendRTPHeader(nil, wire.RTP{PayloadType: format.PayloadType, Marker: true, Seq: p.seq, SSRC: own})
				speaker.ReceiveRTP(p.now, append(header, 0x10, 0, 0, 0, 0x9d, 0x01, 0x2a))
				p.room.Tick(p.now)
			}
		}
		send(100)
		speaker.SetOff(p.now, track.Sources)
		send(100)
		tap.packets = nil
		for range 3 * keepInStep {
			send(1)
			listener.ReceiveRTCP(p.now, wire.AppendNACK(nil, 1, own, []uint16{p.seq}))
		}
		speaker.SetOff(p.now, nil)
		p.room.keepViewersInStep(p.now)
		if len(tap.packets) > 0 {
			t.Errorf("%s: %d packets were sent, the first %x", source, len(tap.packets), tap.packets[0])
		}
		if send(100); len(tap.packets) == 0 {
			t.Errorf("%s did not come back", source)
		}
	}
}

func TestAViewersReturnToATrackThatIsOffCostsItsPublisherNothing(t *testing.T) {
	for seed, published := range plainTracks(videoSSRC) {
		v := newViewedStream(t, published, uint64(seed))
		v.view(track.Large)
		v.play(400 * ms)
		v.viewer.Withdraw(v.now, v.ssrc)
		v.play(hastyCycle * 2 / 5)
		v.publisher.SetOff(v.now, track.Sources)
		v.view(track.Large)
		for end := v.now + time.Second; v.now < end; v.now += TickInterval {
			v.room.Tick(v.now)
		}
		if v.publisher.config.Output.(*recorder).desynced {
			t.Errorf("the publisher must reconnect, though it sent nothing while its %s was off", v.id)
		}
		v.publisher.SetOff(v.now, nil)
		if got := v.play(time.Second); got < 500 || v.link.desynced {
			t.Errorf("the %s came back with %d packets, desynced %v", v.id, got, v.link.desynced)
		}
	}
}

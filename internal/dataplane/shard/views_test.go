package shard

import (
	"errors"
	"testing"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

func TestAStreamIsSentOnlyWhileTheLastAnswerAcceptsIt(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	speaker, listener := r.open(room, "speaker"), r.open(room, "listener")
	if err := errors.Join(speaker.negotiate(), listener.negotiate()); err != nil {
		t.Fatal(err)
	}
	listener.takeOffer(speaker)
	speaker.connect()
	listener.connect()

	var sent, seen uint64
	listener.onRTP = func(h wire.RTP, _ []byte) {
		if h.PayloadType == codec.VP8.PayloadType {
			seen++
		}
	}
	showAndSpeak := func() {
		sent++
		h := wire.RTP{PayloadType: codec.VP8.PayloadType, Marker: true, SSRC: speaker.answer.Sent[1].SSRC, Timestamp: uint32(sent)}
		speaker.send(speaker.seal(h, sent, []byte{0x10, 0}))
		r.hears(listener, speaker)
	}
	for range 2 {
		listener.answer.Declined = []uint32{speaker.answer.Sent[1].SSRC}
		if err := listener.negotiate(speaker); err != nil {
			t.Fatal(err)
		}
		listener.session.Stats() // waits for the shard
		r.hears(listener, speaker)
		seen = 0
		for range 10 {
			showAndSpeak()
		}
		if seen > 0 {
			t.Fatalf("%d packets of declined video came", seen)
		}
		listener.answer.Declined = nil
		if err := listener.negotiate(speaker); err != nil {
			t.Fatal(err)
		}
		r.until("video", func() bool {
			showAndSpeak()
			return seen > 0
		})
	}
}

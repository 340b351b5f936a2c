package shard

import (
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/wire"
)

func TestStreamIsNotSentUntilAnAnswerAcceptsIt(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	speaker, listener := r.open(room, "speaker"), r.open(room, "listener")
	for _, err := range []error{speaker.negotiate(), listener.negotiate()} {
		if err != nil {
			t.Fatal(err)
		}
	}
	listener.takeOffer(speaker)
	withoutVideo := strings.Replace(listener.answer.Marshal(listener.offer), "a=mid:3\r\na=recvonly", "a=mid:3\r\na=inactive", 1)
	if err := listener.session.Answer(withoutVideo); err != nil {
		t.Fatal(err)
	}
	speaker.connect()
	listener.connect()

	var sent, seen uint64
	listener.onRTP = func(h wire.RTP, _ []byte) {
		if h.PayloadType == wire.PayloadTypeVP8 {
			seen++
		}
	}
	showAndSpeak := func() {
		sent++
		h := wire.RTP{PayloadType: wire.PayloadTypeVP8, Marker: true, SSRC: speaker.answer.Tracks.Video, Timestamp: uint32(sent)}
		speaker.send(speaker.seal(h, sent, []byte{0x10, 0}))
		r.hears(listener, speaker)
	}
	for range 10 {
		showAndSpeak()
	}
	if seen > 0 {
		t.Fatalf("%d packets of declined video came", seen)
	}
	if err := listener.negotiate(speaker); err != nil {
		t.Fatal(err)
	}
	r.until("video", func() bool {
		showAndSpeak()
		return seen > 0
	})
}

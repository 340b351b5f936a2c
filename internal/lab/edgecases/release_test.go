package edgecases

import (
	"bytes"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/track"
)

// stream publishes a frame of 500 bytes every millisecond, which fills a page of history in 30 ms. Its version is its number.
func (s *script) stream(first uint16, d time.Duration, key bool) (next uint16) {
	for next = first; d > 0; d -= media.TickInterval {
		for range media.TickInterval / ms {
			s.publisher.peer.ReceiveRTP(s.now, s.frame(next, key && next == first, byte(next)))
			next++
		}
		s.wait(media.TickInterval)
	}
	return next
}

func TestConfirmedPacketsAreFreedBeforeTheAgeLimit(t *testing.T) {
	s := newScript(t)
	seq, most := s.stream(0, 2*time.Second, true), 0
	for range 100 {
		seq, most = s.stream(seq, 10*ms, false), max(most, s.core.HistoryBytes())
	}
	if untilAgeLimit := 500 * int(media.DefaultBudget.MaxAge/ms); most > untilAgeLimit/2 {
		t.Errorf("up to %d bytes held, where %d come within the age limit", most, untilAgeLimit)
	}
}

func TestPacketIsKeptForTheOneViewerWhoHasNotConfirmedIt(t *testing.T) {
	s := newScript(t)
	silent := s.join(30)
	s.seats = s.seats[:2] // Its endpoint is never run, and so reports nothing.
	silent.watch(s.publisher)
	asked := s.stream(0, 4*time.Second, true)
	s.stream(asked, 350*ms, false)
	for _, viewer := range []*seat{s.viewer, silent} {
		viewer.peer.ReceiveRTCP(s.now, wire.AppendNACK(nil, 1, s.publisher.video.SSRC, []uint16{asked}))
	}
	s.wait(20 * ms)
	if copies := silent.copies[asked]; len(copies) != 2 || !bytes.Equal(copies[0], copies[1]) {
		t.Errorf("the viewer who lacked it has %d copies, or two versions", len(copies))
	}
	if copies := len(s.viewer.copies[asked]); copies != 1 {
		t.Errorf("the viewer who had confirmed it has %d copies", copies)
	}
}

func TestPacketWhoseReportWasLostIsKeptAndHoldsNoOthers(t *testing.T) {
	s := newScript(t)
	asked := s.stream(0, 4*time.Second, true)
	s.viewer.unheard = true
	seq := s.stream(asked, 110*ms, false)
	s.viewer.unheard = false
	s.stream(seq, 270*ms, false)
	if held, sent := s.core.HistoryBytes(), 500*380; held > sent {
		t.Errorf("%d bytes held, where %d have come since the lost reports", held, sent)
	}
	s.viewer.peer.ReceiveRTCP(s.now, wire.AppendNACK(nil, 1, s.publisher.video.SSRC, []uint16{asked}))
	s.wait(10 * ms)
	if copies := s.viewer.copies[asked]; len(copies) < 2 || !bytes.Equal(copies[0], copies[len(copies)-1]) {
		t.Errorf("%d copies, or two versions", len(copies))
	}
}

func TestNewViewStartsOnAFreshKeyframeThatOthersHaveConfirmed(t *testing.T) {
	s := newScript(t)
	late := s.join(30)
	late.receive(s.publisher)
	key := s.stream(0, time.Second, true)
	seq := s.stream(key, 250*ms, true)
	late.watch(s.publisher)
	s.stream(seq, 400*ms, false)
	requireAll(t, late, key, seq)
}

func TestKeyframeWhoseStartComesLateIsWholeForANewView(t *testing.T) {
	s := newScript(t)
	for _, id := range track.Sources {
		s.viewer.peer.View(s.now, s.publisher.peer, id, track.Off)
	}
	key := s.stream(0, time.Second, true)
	seq := s.stream(key+1, 200*ms, false)
	s.publisher.peer.ReceiveRTP(s.now, s.frame(key, true, byte(key)))
	s.viewer.watch(s.publisher)
	s.stream(seq, 400*ms, false)
	requireAll(t, s.viewer, key, seq)
}

func requireAll(t *testing.T, viewer *seat, first, end uint16) {
	t.Helper()
	for seq := first; seq < end; seq++ {
		if copies := viewer.copies[seq]; len(copies) == 0 || copies[0][2] != byte(seq) {
			t.Fatalf("number %d, of %d to %d, is missing or wrong", seq, first, end)
		}
	}
}

package lesson

import (
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/track"
)

func (r *rig) shownTo(c *Channel) (quality string, rosters int) {
	sent := r.sent(c, protocol.TypeRoster)
	return sent[len(sent)-1].People[0].Quality, len(sent)
}

func TestALostLinkShowsWithinThreeSecondsWheneverItIsCut(t *testing.T) {
	const step = 50 * time.Millisecond
	for phase := time.Duration(0); phase < upkeepEvery; phase += step {
		p := newPair(t)
		c := p.connect()
		peer := c.session.media.(*fakePeer)
		peer.carried = true
		p.a.wait(phase)
		for quality := ""; quality != "lost"; quality, _ = p.a.shownTo(c) {
			if peer.contact.SinceAny += step; peer.contact.SinceAny > 2800*time.Millisecond {
				t.Fatalf("a cut %v after an upkeep has yet to show", phase)
			}
			p.a.wait(step)
		}
		if peer.contact.SinceAny < lostAfter {
			t.Fatalf("a gap of %v shows as lost", peer.contact.SinceAny)
		}
		peer.contact.SinceAny = 0
		p.a.wait(doubtEvery + announceEvery)
		if quality, _ := p.a.shownTo(c); quality != "" {
			t.Fatalf("a link that is back shows as %s", quality)
		}
	}
}

func TestARosterIsSentForALinkOnlyWhenItsQualityChanges(t *testing.T) {
	p := newPair(t)
	c := p.connect()
	peer := c.session.media.(*fakePeer)
	peer.carried = true
	_, before := p.a.shownTo(c)
	for changes, step := range []struct {
		loss float64
		want string
	}{{0.01, ""}, {0.1, "fair"}, {0.3, "poor"}, {0, ""}} {
		peer.stats.UplinkLoss = step.loss
		p.a.wait(3*upkeepEvery + announceEvery)
		if quality, rosters := p.a.shownTo(c); quality != step.want || rosters != before+changes {
			t.Errorf("a loss of %v shows as %q, after %d rosters", step.loss, quality, rosters-before)
		}
	}
}

func TestALinkWhoseLossIsUnknownIsNotShownAsGood(t *testing.T) {
	p := newPair(t)
	c := p.connect()
	peer := c.session.media.(*fakePeer)
	peer.carried = true
	for i, step := range []struct {
		unreported uint64
		lasts      time.Duration
		want       string
	}{{0, upkeepEvery + announceEvery, ""}, {1000, upkeepEvery, "unknown"}, {0, 3 * upkeepEvery, ""}} {
		peer.stats.MediaBytes += step.unreported
		p.a.wait(step.lasts)
		if quality, _ := p.a.shownTo(c); quality != step.want {
			t.Errorf("step %d shows as %q, want %q", i, quality, step.want)
		}
	}
}

func TestALinkWhoseLossComesInBurstsKeepsItsQuality(t *testing.T) {
	p := newPair(t)
	c := p.connect()
	peer := c.session.media.(*fakePeer)
	peer.carried = true
	p.a.wait(upkeepEvery + announceEvery)
	for i, loss := range []float64{0.15, 0.03, 0.18, 0.26, 0.04, 0.01, 0.12, 0.22, 0.31, 0.09} {
		peer.stats.UplinkLoss = loss
		p.a.wait(upkeepEvery)
		if quality, _ := p.a.shownTo(c); quality != "fair" {
			t.Errorf("sample %d, with a loss of %v, shows as %q", i, loss, quality)
		}
	}
}

func TestWhatAnOlderStandbyLacksIsRefusedUntilTheClusterHasIt(t *testing.T) {
	for _, join := range []protocol.Join{{Tracks: "microphone", Features: protocol.Features{AESCM: true}}, {Tracks: track.Layout(track.ScreenAudio)}} {
		for version, refused := range map[compat.Version]bool{3: true, 4: false} {
			p := newPair(t)
			p.a.config.Version = func() compat.Version { return version }
			c := p.channel("laptop", 0)
			c.Join.Tracks, c.Join.Features = join.Tracks, join.Features
			p.a.Join(c)
			refusals := emitted[Refuse](p.a)
			if (len(refusals) > 0) != refused || refused && !strings.Contains(refusals[0].Reason.Message, "raise-version 4") {
				t.Errorf("in version %d, %+v gets %+v", version, join, refusals)
			}
		}
	}
}

package lesson

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

func barredAfter(l *rig, after time.Duration) string {
	l.SetTime(l.now.Add(after))
	return strings.Join(l.barredH264(), " ")
}

// withTablets is a class in which Tom and Bob would send H.264, and Ann lacks it.
func withTablets(t *testing.T) *class {
	c := newClass(t, room.Rules{})
	for _, id := range []string{"tom", "bob"} {
		c.enterWith(id, protocol.Features{H264: true, H264Camera: true})
	}
	if got := barredAfter(c.a, 0); got != "" {
		t.Errorf("while all play it, %s must do without", got)
	}
	c.enterWith("ann", protocol.Features{Adaptive: true})
	return c
}

func TestAMemberWhoLacksH264CostsOnlyTheCamerasThatTheyShowLarge(t *testing.T) {
	c := withTablets(t)
	ann := c.a.sessionOf("ann")
	c.a.setViews(ann, []protocol.View{{Member: "bob", Track: track.Camera, Size: track.Small}})
	if soon, later := barredAfter(c.a, codecAgainAfter/2), barredAfter(c.a, codecAgainAfter); soon != "bob tom" || later != "tom" {
		t.Errorf("with Bob's tile small: %q, and later %q", soon, later)
	}
	c.a.reviewFormats()
	if c.a.setViews(ann, nil); c.a.offers.BarH264([]string{"bob", "tom"}) {
		t.Error("Bob is not asked for VP8 as soon as his tile grows")
	}
	c.a.setViews(ann, []protocol.View{{Member: "bob", Track: track.Camera, Size: track.Small}})
	c.a.sessionOf("bob").state.SmallCamera = true
	if got := barredAfter(c.a, codecAgainAfter); got != "bob tom" {
		t.Errorf("with a camera that has no small encoding: %q", got)
	}
}

func TestAStandbyBarsH264WhereTheOwnerDoes(t *testing.T) {
	c := withTablets(t)
	m := c.a.mirrorFor("b", nil)
	m.Guests = nil
	if _, err := c.b.Host(m); err != nil || barredAfter(c.b, codecAgainAfter) != "bob tom" {
		t.Errorf("the standby bars %q: %v", barredAfter(c.b, 0), err)
	}
}

func TestNoCameraIsH264WhileAnOlderRelayCouldTakeOver(t *testing.T) {
	c := newClass(t, room.Rules{})
	c.a.config.Version = func() compat.Version { return 3 }
	c.enterWith("tom", protocol.Features{H264: true, H264Camera: true})
	if got := barredAfter(c.a, 0); got != "tom" || c.a.lacksFor(protocol.Join{Features: protocol.Features{H264Only: true}}) == nil {
		t.Errorf("it bars %q, or lets in a client with only H.264", got)
	}
}

func TestAMemberIsToldOfAVideoThatTheyCannotPlay(t *testing.T) {
	c := newClass(t, room.Rules{}, "ann")
	c.enterWith("tom", protocol.Features{H264Only: true})
	c.enterWith("bob", protocol.Features{H264: true})
	for viewer, plays := range map[string]bool{"ann": false, "bob": true, "tom": true} {
		people := c.a.rosterFor(c.a.sessionOf(viewer)).People
		tom := people[slices.IndexFunc(people, func(p protocol.Person) bool { return p.Member == "tom" })]
		want := protocol.NewTrackStatuses(
			protocol.TrackStatus{ID: track.Microphone, Source: track.Microphone, Sending: true},
			protocol.TrackStatus{ID: track.Camera, Source: track.Camera, Sending: plays, Unplayable: !plays})
		if tom.Tracks != want || tom.State.VideoMuted == plays {
			t.Errorf("%s is told %+v", viewer, tom)
		}
	}
}

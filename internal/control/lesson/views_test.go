package lesson

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestACameraIsHalfSizedOnlyWhileEveryViewerSaysSo(t *testing.T) {
	c := newClass(t, room.Rules{Video: room.Thrifty}, "tom", "ann", "bob")
	tom := c.a.sessionOf("tom")
	tom.features.Adaptive = true
	c.a.NeedsChanged(tom, track.Needs(0).With(track.Camera, 0))
	view := func(id string, size track.Size, half bool) func() {
		return func() {
			c.a.setViews(c.a.sessionOf(id), []protocol.View{{Member: "tom", Track: track.Camera, Size: size, HalfSize: half}})
		}
	}
	for _, step := range []struct {
		what string
		do   func()
		want bool
	}{
		{"one has a small tile, and the other has said nothing", view("ann", track.Large, true), false},
		{"the other has a thumbnail", view("bob", track.Small, false), true},
		{"the other has a large tile", view("bob", track.Large, false), false},
		{"both have small tiles", view("bob", track.Large, true), true},
		{"someone joins", func() { c.enter("mum") }, false},
	} {
		step.do()
		c.pass(announceEvery)
		told := c.a.sent(c.channels["tom"], protocol.TypeNeeds)
		if got := told[len(told)-1].Needs[0].HalfSize; got != step.want {
			t.Errorf("%s: half size is %v", step.what, got)
		}
	}
	if got := c.roster("tom").Lesson.Video; got != "thrifty" {
		t.Errorf("the roster has %q", got)
	}
}

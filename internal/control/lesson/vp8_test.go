package lesson

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

// lackingAV1 is a class in which one member plays no AV1, and shows either encoding of a camera.
func lackingAV1(t *testing.T, member string) *class {
	c := newClass(t, room.Rules{}, "tom", "bob", member)
	c.a.sessionOf(member).features = protocol.Features{Adaptive: true, RED: true}
	return c
}

// inAV1 lists the large encodings that are kept in AV1 after some time.
func inAV1(l *rig, after time.Duration) (list string) {
	l.SetTime(l.now.Add(after))
	kept := l.keptAV1(l.allowedFormats())
	for _, video := range []memberVideo{{"tom", track.Camera}, {"tom", track.Screen}, {"bob", track.Camera}} {
		if kept[video.member].Has(video.source, 0) {
			list += video.member + "/" + string(video.source) + " "
		}
	}
	return list
}

func TestAMemberWhoLacksAV1CostsOnlyTheCamerasThatTheyShowLarge(t *testing.T) {
	c := lackingAV1(t, "ann")
	ann := c.a.sessionOf("ann")
	if got := inAV1(c.a, 0); got != "" {
		t.Errorf("with every tile large: %s", got)
	}
	c.a.setViews(ann, []protocol.View{{Member: "bob", Track: track.Camera, Size: track.Small}})
	if soon, later := inAV1(c.a, av1AgainAfter/2), inAV1(c.a, av1AgainAfter); soon != "" || later != "bob/camera " {
		t.Errorf("with Bob's small: %q, and later %q", soon, later)
	}
	c.a.reviewFormats()
	if c.a.setViews(ann, nil); c.a.offers.KeepAV1(nil) {
		t.Error("Bob is not asked for VP8 as soon as his tile grows")
	}
}

func TestAnObserverWhoLacksAV1CostsNoLargeCameraNorASlowClassItsSlides(t *testing.T) {
	c := lackingAV1(t, "mum")
	if got := inAV1(c.a, 0); got != "tom/camera bob/camera " {
		t.Errorf("on good links: %s", got)
	}
	bob := &c.a.sessionOf("bob").sampled
	bob.Short, bob.EstimateBps = true, 900_000
	slow := inAV1(c.a, av1AgainAfter)
	bob.Short = false
	if eased := inAV1(c.a, slowFor/2); slow != "tom/camera tom/screen bob/camera " || eased != slow {
		t.Errorf("with a slow student: %q, and once AV1 has eased that %q", slow, eased)
	}
	c.a.sessionOf("mum").features.Adaptive = false
	if got := inAV1(c.a, slowFor); got != "" {
		t.Errorf("for an observer who takes no small encoding: %s", got)
	}
}

func TestAStandbyKeepsInAV1WhatTheOwnerDoes(t *testing.T) {
	c := lackingAV1(t, "mum")
	c.a.reviewFormats()
	c.mirror()
	if got := inAV1(c.b, 0); got != "tom/camera bob/camera " {
		t.Errorf("the standby keeps %s", got)
	}
	older := c.a.mirrorFor("b", nil)
	older.KeptAV1 = nil
	if _, err := c.b.Host(older); err != nil || inAV1(c.b, 0) != "" {
		t.Errorf("under an owner that keeps none, it keeps %s: %v", inAV1(c.b, 0), err)
	}
}

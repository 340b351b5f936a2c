package negotiate

import (
	"slices"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
)

var tablet = protocol.Features{Adaptive: true, H264: true, H264Camera: true}

func TestNoOfferListsH264UntilSomeoneMaySendIt(t *testing.T) {
	r := &rig{T: t}
	ann := r.enterWith("ann", protocol.Features{H264: true, Channel: true})
	if without := r.enterWith("cat", protocol.Features{Channel: true}); strings.Contains(ann.message.SDP, "H264") || !ann.LinesSuffice() {
		t.Fatalf("ann is offered %s, and cat %s", ann.videoFormats(), without.videoFormats())
	}
	if pion := r.room.Prepare(Config{Features: protocol.Features{H264: true}}); !strings.Contains(pion.Offer(nil).SDP, "H264") {
		t.Error("a client of another's making would get it too late")
	}
	bob := r.enterWith("bob", tablet)
	if ann.LinesSuffice() {
		t.Error("lines would give ann bob's camera with no H.264")
	}
	ann.agree(class)
	if own, seen := bob.videoFormats(), ann.videoFormats(); own != "106 105 96 97, 96 97, 96 97 106 105" || seen != "96 97, 96 97, 96 97 106 105" {
		t.Errorf("bob is offered %s, and ann %s", own, seen)
	}
	if !strings.Contains(r.room.Prepare(ann.config).Offer(nil).SDP, "H264") {
		t.Error("a prepared connection would need a second whole offer")
	}
}

func TestAV1ComesBeforeH264(t *testing.T) {
	r, laptop := &rig{T: t}, tablet
	laptop.AV1, laptop.AV1Camera = true, true
	r.room.Allow(Formats{AV1: true})
	ann := r.enterWith("ann", laptop)
	first := ann.videoFormats()
	r.room.Allow(Formats{})
	if ann.agree(class); !strings.HasPrefix(first, "98 99 96 97,") || !strings.HasPrefix(ann.videoFormats(), "106 105 96 97,") {
		t.Errorf("ann is offered %s, and without AV1 %s", first, ann.videoFormats())
	}
}

func TestAMemberWhoLacksH264HasTheSmallCameraUntilTheLargeIsVP8(t *testing.T) {
	for _, declines := range []bool{false, true} {
		r := &rig{T: t}
		ann := r.enterWith("ann", tablet)
		bob := r.join(Config{Member: "bob", Layout: everything, Features: protocol.Features{Adaptive: true, H264: declines}})
		bob.answer.LacksH264 = true
		if bob.agree(class); !bob.first.LacksH264 || bob.gets(ann, largeCamera) != track.Off || bob.gets(ann, smallCamera) != track.Small {
			t.Errorf("bob gets %v", bob.Views(nil))
		}
		r.room.BarH264([]string{"ann"})
		if ann.take(class); bob.gets(ann, largeCamera) != track.Off {
			t.Errorf("before ann's answer, bob gets %v", bob.Views(nil))
		}
		if err := ann.reply(); err != nil || bob.gets(ann, largeCamera) != track.Large || !strings.HasPrefix(ann.videoFormats(), "96 97,") {
			t.Errorf("after it, bob gets %v: %v", bob.Views(nil), err)
		}
	}
}

func TestAPublisherWithOnlyH264IsHeardByAllAndSeenByThoseWhoPlayIt(t *testing.T) {
	r := &rig{T: t}
	ann := r.join(Config{Member: "ann", Layout: everything, Features: protocol.Features{H264Only: true}})
	ann.take(class)
	ann.offer.OnlyH264 = true
	if err := ann.reply(); err != nil || ann.videoFormats() != "106 105, 106 105, 96 97" {
		t.Fatalf("ann is offered %s: %v", ann.videoFormats(), err)
	}
	bob, cat := r.enterWith("bob", protocol.Features{Adaptive: true}), r.enterWith("cat", protocol.Features{H264: true})
	got := []track.Size{bob.gets(ann, microphone), bob.gets(ann, largeCamera), bob.gets(ann, smallCamera), cat.gets(ann, largeCamera)}
	if !slices.Equal(got, []track.Size{track.Large, track.Off, track.Off, track.Large}) {
		t.Errorf("they get %v", got)
	}
}

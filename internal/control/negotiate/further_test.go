package negotiate

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
)

const usual track.Layout = "microphone,camera,screen"

var sound = track.SetOf(track.ScreenAudio)

func (c *client) offered(source track.Source) bool {
	return slices.ContainsFunc(c.message.Tracks, func(t protocol.Track) bool { return t.ID == source })
}

func TestAFurtherSourceJoinsARunningConnectionAndReachesOnlyThoseWhoKnowIt(t *testing.T) {
	r, knows := &rig{T: t}, protocol.Features{MoreSources: true}
	ann, bob, old := r.join(Config{Member: "ann", Layout: usual, Features: knows}), r.join(Config{Member: "bob", Layout: usual, Features: knows}), r.enter("cat", usual)
	for _, c := range []*client{ann, bob, ann} {
		c.agree(class)
	}
	bob.Leave() // which frees an m-line of sound
	ann.agree(class)
	lines := len(ann.offer.Slots)
	if ann.AddSources(sound); !ann.OfferDue(class) || !ann.furtherDue() {
		t.Fatal("no whole offer is due")
	}
	ann.answer.Further = []track.Encoding{{SSRC: 777}}
	ann.agree(class)
	if slots := ann.offer.Slots; len(slots) != lines+1 || !slots[lines].ClientSends || ann.message.Publish[3].Source != track.ScreenAudio || ann.OfferDue(class) {
		t.Fatalf("the offer has %+v, and publishes %+v", slots, ann.message.Publish)
	}

	bob = r.join(Config{Member: "bob", Layout: usual, Features: knows})
	bob.agree(class)
	old.agree(class)
	_, tracks := ann.Describe(protocol.State{ScreenAudio: true})
	if !bob.offered(track.ScreenAudio) || !slices.Contains(bob.accepted, 777) || len(bob.Shown(tracks).All()) != 4 {
		t.Errorf("one who knows it is offered %+v", bob.message.Tracks)
	}
	if old.offered(track.ScreenAudio) || len(old.Shown(tracks).All()) != 3 {
		t.Errorf("one who does not is offered %+v, and shown %+v", old.message.Tracks, old.Shown(tracks))
	}

	ann.answer.Further[0].SSRC++
	if err := ann.try(class); !errors.Is(err, ErrAnswerChanged) {
		t.Errorf("another SSRC gives %v", err)
	}
	bob.AddSources(sound)
	bob.answer.Further = []track.Encoding{{SSRC: 777}}
	if err := bob.try(class); !errors.Is(err, ErrSSRCConflict) {
		t.Errorf("another member's SSRC gives %v", err)
	}
}

func TestOnlyAClientThatAsksHasAPlayoutDelayAndOnlyOnVideo(t *testing.T) {
	r := &rig{T: t}
	ann := r.enter("ann", usual)
	asked := []protocol.View{{Member: "ann", Track: track.Camera, Size: track.Large, BufferMS: 250}, {Member: "ann", Track: track.Microphone, Size: track.Large, BufferMS: 250}}
	for features, want := range map[protocol.Features]time.Duration{{}: 0, {PlayoutDelay: true}: 250 * time.Millisecond, {PlayoutDelay: true, Reports: true}: 0} {
		bob := r.join(Config{Member: "bob", Layout: usual, Features: features})
		bob.agree(class)
		views := bob.Views(asked)
		if views[0].PlayoutDelay != 0 || views[1].SSRC != ann.answer.Sent[1].SSRC || views[1].PlayoutDelay != want || strings.Contains(bob.message.SDP, "playout-delay") != (want > 0) {
			t.Errorf("%+v gets %+v", features, views)
		}
		bob.Leave()
	}
}

package negotiate

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// The mids of everything's m-lines.
const (
	everything track.Layout = "microphone,camera,screen,camera"

	microphone, largeCamera, screen, smallCamera = 0, 1, 2, 3
)

func TestAnOfferSaysWhereToPublish(t *testing.T) {
	got, _ := json.Marshal((&rig{T: t}).enter("ann", everything).message.Publish)
	const want = `[{"source":"microphone","codec":"opus","encodings":[{"mid":"0"}]},` +
		`{"source":"camera","codec":"vp8","encodings":[{"mid":"1"},{"mid":"3"}]},{"source":"screen","codec":"vp8","encodings":[{"mid":"2"}]}]`
	if string(got) != want {
		t.Error(string(got))
	}
}

func TestAScreenIsOfferedFromWhenItIsFirstSent(t *testing.T) {
	r := &rig{T: t}
	ann := r.enter("ann", everything)
	bob := r.enter("bob", track.None)
	if ann.SetScreen(ann.Screen().After(false)); bob.OfferDue(class) || bob.gets(ann, screen) != "" {
		t.Error("a screen that was never sent is offered")
	}
	ann.SetScreen(ann.Screen().After(true))
	if bob.agree(class); bob.gets(ann, screen) != track.Large || bob.gets(ann, largeCamera) != track.Large {
		t.Errorf("bob gets %v", bob.Views(nil))
	}
	if ann.SetScreen(ann.Screen().After(false)); bob.OfferDue(class) {
		t.Error("a screen that has stopped costs an offer")
	}
}

func TestAPlainViewerGetsTheScreenInTheCamerasPlace(t *testing.T) {
	r := &rig{T: t}
	ann := r.enter("ann", everything)
	bob := r.enter("bob", track.Plain)
	for _, video := range []int{largeCamera, screen, largeCamera} {
		ann.SetScreen(ann.Screen().After(video == screen))
		if bob.take(class); bob.gets(ann, microphone) == "" {
			t.Error("the sound waits for the answer")
		}
		want := protocol.Stream{Member: "ann", AudioMid: "2", VideoMid: "3", SSRCs: plainSSRCs(ann.answer.Sent[0], ann.answer.Sent[video])}
		if err := bob.reply(); err != nil || !slices.Equal(bob.message.Streams, []protocol.Stream{want}) || len(bob.Views(nil)) != 2 || bob.gets(ann, video) == "" {
			t.Errorf("%+v, %v, %v", bob.message.Streams, bob.Views(nil), err)
		}
	}
}

func TestASizeChoosesAmongTheEncodingsThatWereAccepted(t *testing.T) {
	r := &rig{T: t}
	ann := r.enter("ann", everything)
	bob := r.enter("bob", track.None)
	for _, c := range []struct {
		declined            int
		asked, large, small track.Size
	}{
		{screen, track.Large, track.Large, track.Off},
		{screen, track.Small, track.Off, track.Small},
		{screen, track.Off, track.Off, track.Off},
		{smallCamera, track.Small, track.Small, ""},
		{largeCamera, track.Large, "", track.Large},
	} {
		bob.answer.Declined = []uint32{ann.answer.Sent[c.declined].SSRC}
		bob.agree(class)
		view := protocol.View{Member: "ann", Track: track.Camera, Size: c.asked}
		if bob.gets(ann, largeCamera, view) != c.large || bob.gets(ann, smallCamera, view) != c.small || bob.gets(ann, microphone, view) != track.Large {
			t.Errorf("%+v: %v", c, bob.Views([]protocol.View{view}))
		}
	}
}

func TestARosterKeepsThePlainMeaningOfState(t *testing.T) {
	type state = protocol.State
	for _, c := range []struct {
		layout     track.Layout
		said, want state
		tracks     string
	}{
		{track.Plain, state{Screen: true}, state{Screen: true}, "microphone:microphone:true camera:screen:true "},
		{"camera,screen", state{VideoMuted: true, Screen: true}, state{AudioMuted: true, Screen: true}, "camera:camera:false screen:screen:true "},
		{"camera,screen", state{VideoMuted: true}, state{AudioMuted: true, VideoMuted: true}, "camera:camera:false screen:screen:false "},
		{"screen", state{}, state{AudioMuted: true, VideoMuted: true}, "screen:screen:false "},
	} {
		got, statuses := (&rig{T: t}).enter("ann", c.layout).Describe(c.said)
		tracks := ""
		for _, s := range statuses.All() {
			tracks += string(s.ID+":"+s.Source+":") + strconv.FormatBool(s.Sending) + " "
		}
		if got != c.want || tracks != c.tracks {
			t.Errorf("%+v: %+v, %s", c, got, tracks)
		}
	}
}

func TestOffersStayRightAndBoundedUnderChurn(t *testing.T) {
	r, random := &rig{T: t}, rand.New(rand.NewPCG(1, 2))
	layouts := []track.Layout{track.Plain, track.None, everything, "screen", "camera,camera,microphone"}
	members := []string{"a name\r\na=injected", "-", "cat"}
	viewers := []*client{r.enter("plain", track.Plain), r.enter("watcher", track.None)}
	publishers := map[string]*client{}
	for range 300 {
		member := members[random.IntN(len(members))]
		if p := publishers[member]; p != nil && random.IntN(2) == 0 {
			p.SetScreen(p.Screen().After(p.Screen() != Sending))
		} else {
			if p != nil {
				p.Leave()
			}
			p = r.join(Config{Member: member, Layout: layouts[random.IntN(len(layouts))]})
			for i := range p.answer.Sent {
				p.answer.Sent[i].RTX *= random.Uint32N(2)
			}
			p.agree(members)
			publishers[member] = p
		}
		for _, v := range viewers {
			before := v.offer.Slots
			v.agree(members)
			v.checkOffer(before, publishers)
		}
	}
	// A seat is free for one offer, so there are twice as many as are taken at most.
	if plain, all := len(viewers[0].offer.Slots), len(viewers[1].offer.Slots); plain > 2*2*len(members) || all > 2*4*len(members) {
		t.Errorf("%d and %d m-lines", plain, all)
	}
}

func (c *client) checkOffer(before []transport.Slot, publishers map[string]*client) {
	for i, slot := range c.offer.Slots {
		isVideo := slot.Codec == track.VP8
		if slot.SSRC != 0 && (!sdpToken.MatchString(slot.StreamID) || isVideo != (slot.RTX != 0)) || c.config.Layout == track.Plain && isVideo != (i%2 == 1) {
			c.t.Fatalf("slot %d is %+v", i, slot)
		}
		if i < len(before) && (before[i].Codec != slot.Codec || before[i].SSRC != 0 && slot.SSRC != 0 && before[i].CNAME != slot.CNAME) {
			c.t.Fatalf("slot %d went from %+v to %+v", i, before[i], slot)
		}
	}
	for _, offered := range c.message.Tracks {
		tracks, _ := publishers[offered.Member].Tracks()
		published, _ := track.Find(tracks, offered.ID)
		if !slices.EqualFunc(offered.Encodings, published.Encodings, func(e protocol.Encoding, want track.Encoding) bool {
			mid, _ := strconv.Atoi(e.Mid)
			return e.SSRC == want.SSRC && c.offer.Slots[mid].Encoding == track.Encoding{SSRC: e.SSRC, RTX: e.RTX}
		}) {
			c.t.Fatalf("%+v is offered as %+v", published, offered)
		}
	}
}

// Chromium plays nothing of an SSRC that returns to an m-line which was emptied.
func TestATrackKeepsItsLineForAsLongAsItsConnectionLasts(t *testing.T) {
	for _, layout := range []track.Layout{track.Plain, track.None} {
		r := &rig{T: t}
		ann := r.enter("ann", everything)
		ann.SetScreen(Stopped)
		bob := r.enter("bob", layout)
		before := bob.offer.Slots
		ann.SetScreen(NeverSent)
		r.enter("cat", everything)
		for _, members := range [][]string{nil, {"bob"}, {"ann", "bob"}} {
			if bob.agree(members); !slices.Equal(bob.offer.Slots, before) {
				t.Errorf("among %v, %+v became %+v", members, before, bob.offer.Slots)
			}
		}
		ann.Leave()
		r.enter("ann", everything)
		if bob.agree(nil); len(bob.named()) > 0 {
			t.Errorf("one who may be offered nobody has %+v", bob.offer.Slots)
		}
	}
}

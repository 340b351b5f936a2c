package negotiate

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
)

var chromium = protocol.Features{Adaptive: true, RED: true, Copies: true}

func (r *rig) enterWith(member string, features protocol.Features) *client {
	c := r.join(Config{Member: member, Layout: everything, Features: features})
	c.agree(class)
	return c
}

// audioFormats returns the payload types of the client's own microphone, and of the first that it is sent.
func (c *client) audioFormats() string {
	lines := regexp.MustCompile(`m=audio 9 \S+ ([\d ]+)`).FindAllStringSubmatch(c.message.SDP, 2)
	return lines[0][1] + ", " + lines[1][1]
}

func TestOnlyAClientThatAddsItsOwnCopiesIsAskedForRED(t *testing.T) {
	for features, want := range map[protocol.Features]string{
		chromium:         "63 111, 111 63",
		{RED: true}:      "111 63, 111 63",
		{Adaptive: true}: "111, 111",
		{}:               "111, 111",
	} {
		r := &rig{T: t}
		r.room.Allow(Formats{RED: true})
		c := r.enterWith("ann", features)
		if got := c.audioFormats(); got != want || strings.Contains(c.message.SDP, "red/48000/2") != features.RED {
			t.Errorf("%+v is offered %s", features, got)
		}
	}
}

func TestAMemberWhoCannotPlayREDIsSentNone(t *testing.T) {
	r := &rig{T: t}
	r.room.Allow(Formats{RED: true})
	ann := r.enterWith("ann", chromium)
	r.room.Allow(Formats{})
	bob, cat := r.enter("bob", track.Plain), r.enterWith("cat", chromium)
	if !ann.OfferDue(nil) {
		t.Fatal("ann is not told to stop")
	}
	if ann.take(class); bob.gets(ann, microphone) != track.Off || bob.gets(ann, largeCamera) != track.Large || cat.gets(ann, microphone) != track.Large {
		t.Errorf("before ann's answer, bob gets %v and cat %v", bob.Views(nil), cat.Views(nil))
	}
	if err := ann.reply(); err != nil || ann.audioFormats() != "111 63, 111 63" || bob.gets(ann, microphone) != track.Large {
		t.Errorf("after it, bob gets %v: %v", bob.Views(nil), err)
	}
}

func TestAClientThatStripsREDIsOfferedItAsOpusWhileItsPublisherIsAskedForIt(t *testing.T) {
	r := &rig{T: t}
	r.room.Allow(Formats{RED: true})
	ann := r.enterWith("ann", chromium)
	fox := r.join(Config{Member: "bob", Layout: everything, Features: protocol.Features{StripsRED: true}})
	fox.message = fox.Offer(class)
	sdp := fox.message.SDP
	if _, err := fox.Answer(fox.answer.Marshal(&fox.last)); err != nil || fox.audioFormats() != "111, 63" || fox.gets(ann, microphone) != track.Large {
		t.Errorf("it is offered %s, and gets %v: %v", fox.audioFormats(), fox.Views(nil), err)
	}
	if !strings.Contains(sdp, "a=rtpmap:63 opus/") || strings.Contains(sdp, "red/") {
		t.Error(sdp)
	}
	if r.room.Allow(Formats{}); !fox.OfferDue(class) {
		t.Fatal("it is not told of plain Opus")
	}
	if fox.agree(class); fox.audioFormats() != "111, 111" {
		t.Errorf("it is then offered %s", fox.audioFormats())
	}
}

func TestAClientThatConvertsREDIsAskedToSendItAsOpus(t *testing.T) {
	r := &rig{T: t}
	r.room.Allow(Formats{RED: true})
	fox := r.join(Config{Member: "bob", Layout: everything, Features: protocol.Features{StripsRED: true, Copies: true}})
	fox.message = fox.Offer(class)
	if _, err := fox.Answer(fox.answer.Marshal(&fox.last)); err != nil || fox.audioFormats() != "63, 111" || !fox.Sends().RED {
		t.Errorf("it is offered %s, and sends %+v: %v", fox.audioFormats(), fox.Sends(), err)
	}
	r.room.Allow(Formats{})
	if fox.agree(class); fox.audioFormats() != "111, 111" || fox.Sends().RED {
		t.Errorf("it is then offered %s, and sends %+v", fox.audioFormats(), fox.Sends())
	}
}

// videoFormats returns the payload types of the client's own camera and screen, and of the first video that it is sent.
func (c *client) videoFormats() string {
	lines := regexp.MustCompile(`m=video 9 \S+ ([\d ]+)`).FindAllStringSubmatch(c.message.SDP, 4)
	return lines[0][1] + ", " + lines[1][1] + ", " + lines[3][1]
}

func TestOnlyTheSourcesThatAClientNamesAreAskedForInAV1(t *testing.T) {
	for features, want := range map[protocol.Features]string{
		{AV1: true, AV1Screen: true}: "96 97, 98 99 96 97, 96 97 98 99",
		{AV1: true, AV1Camera: true}: "98 99 96 97, 96 97, 96 97 98 99",
		{AV1: true}:                  "96 97, 96 97, 96 97 98 99",
		{AV1Screen: true}:            "96 97, 96 97, 96 97",
	} {
		r := &rig{T: t}
		r.room.Allow(Formats{AV1: true})
		if got := r.enterWith("ann", features).videoFormats(); got != want {
			t.Errorf("%+v is offered %s", features, got)
		}
	}
}

func TestAMemberWhoCannotPlayAV1IsSentNoScreenUntilItIsVP8(t *testing.T) {
	r := &rig{T: t}
	r.room.Allow(Formats{AV1: true})
	ann := r.enterWith("ann", protocol.Features{AV1: true, AV1Screen: true})
	ann.SetScreen(Sending)
	r.room.Allow(Formats{})
	bob, cat := r.enter("bob", track.Plain), r.enterWith("cat", protocol.Features{AV1: true})
	if ann.take(class); bob.gets(ann, screen) != track.Off || bob.gets(ann, microphone) != track.Large || cat.gets(ann, screen) != track.Large {
		t.Errorf("before ann's answer, bob gets %v and cat %v", bob.Views(nil), cat.Views(nil))
	}
	if err := ann.reply(); err != nil || ann.videoFormats() != "96 97, 96 97, 96 97 98 99" || bob.gets(ann, screen) != track.Large {
		t.Errorf("after it, bob gets %v: %v", bob.Views(nil), err)
	}
}

func TestAMemberWhoCannotPlayAV1WaitsOnlyForACameraThatMayBeInIt(t *testing.T) {
	for _, av1 := range []bool{false, true} {
		r := &rig{T: t}
		r.room.Allow(Formats{AV1: true})
		ann := r.enterWith("ann", protocol.Features{AV1: true, AV1Screen: true, AV1Camera: av1})
		r.room.Allow(Formats{})
		bob := r.enter("bob", track.Plain)
		if ann.take(class); (bob.gets(ann, largeCamera) == track.Off) != av1 {
			t.Errorf("before the answer of a camera that has AV1 (%v), bob gets %v", av1, bob.Views(nil))
		}
		if err := ann.reply(); err != nil || bob.gets(ann, largeCamera) != track.Large {
			t.Errorf("after it, bob gets %v: %v", bob.Views(nil), err)
		}
	}
}

func TestAMemberWhoCannotPlayAV1GetsTheSmallEncodingOfACameraThatKeepsIt(t *testing.T) {
	r := &rig{T: t}
	r.room.KeepAV1(map[string]track.Needs{"ann": track.Needs(0).With(track.Camera, 0)})
	ann := r.enterWith("ann", protocol.Features{AV1: true, AV1Screen: true, AV1Camera: true})
	bob, cat := r.enterWith("bob", protocol.Features{Adaptive: true}), r.enterWith("cat", protocol.Features{AV1: true})
	if !slices.Equal(ann.last.AV1Mids, []int{1}) || bob.gets(ann, largeCamera) != track.Off || bob.gets(ann, smallCamera) != track.Small || cat.gets(ann, largeCamera) != track.Large {
		t.Errorf("AV1 is on m-lines %v, bob gets %v and cat %v", ann.last.AV1Mids, bob.Views(nil), cat.Views(nil))
	}
	ann.agree(class)
	if r.room.KeepAV1(map[string]track.Needs{"ann": track.Needs(0).With(track.Screen, 0)}); !ann.OfferDue(class) {
		t.Fatal("ann is not told to stop")
	}
	if ann.agree(class); bob.gets(ann, largeCamera) != track.Large {
		t.Errorf("after her answer, bob gets %v", bob.Views(nil))
	}
}

func TestOnlyAnAdaptiveViewerIsCoveredOrSentAnotherEncoding(t *testing.T) {
	for _, test := range []struct {
		adaptive     bool
		size         track.Size
		large, small track.Size
		either       bool
	}{
		{true, track.Large, track.Large, track.Covered, true},
		{true, track.Small, track.Off, track.Small, true},
		{true, track.Off, track.Off, track.Off, false},
		{false, track.Large, track.Large, track.Off, false},
	} {
		r := &rig{T: t}
		ann, bob := r.enter("ann", everything), r.enterWith("bob", protocol.Features{Adaptive: test.adaptive})
		got := bob.Views([]protocol.View{{Member: "ann", Track: track.Camera, Size: test.size, Cover: true}})[1:]
		want := []track.View{
			{SSRC: ann.answer.Sent[largeCamera].SSRC, Size: test.large, Adaptive: test.either},
			{SSRC: ann.answer.Sent[smallCamera].SSRC, Size: test.small, Adaptive: test.either},
		}
		if !slices.Equal(got, want) || bob.message.Publish[1].OnDemand != test.adaptive {
			t.Errorf("%+v: %v", test, got)
		}
	}
}

func TestOnlyAClientThatAsksAndAcceptsIsAskedForReports(t *testing.T) {
	const line = "a=extmap:6 http://www.webrtc.org/experiments/rtp-hdrext/transport-wide-cc-02\r\n"
	for _, test := range []struct{ asks, accepts bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		c := (&rig{T: t}).join(Config{Member: "ann", Layout: track.None, Features: protocol.Features{Reports: test.asks}})
		c.take(class)
		c.answer.ReportsOnRequest = test.accepts
		sdp := c.answer.Marshal(c.offer)
		if test.accepts && !test.asks {
			sdp = strings.ReplaceAll(sdp, "a=rtpmap:96 ", line+"a=rtpmap:96 ")
		}
		answer, err := c.Answer(sdp)
		if err != nil || strings.Contains(c.message.SDP, line) != test.asks || answer.ReportsOnRequest != (test.asks && test.accepts) {
			t.Errorf("%+v: %+v, %v", test, answer, err)
		}
	}
}

package negotiate

import (
	"errors"
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

// publish has a member answer with these encodings, and leave.
func (r *rig) publish(member string, members []string, sent ...track.Encoding) error {
	c := r.join(Config{Member: member})
	defer c.Leave(true)
	c.answer.Sent = sent
	return c.try(members)
}

func TestSSRCIsRefusedWhileAnyoneWhoSawItIsPresent(t *testing.T) {
	r := &rig{T: t}
	first := r.enter("ann", "microphone,camera,screen")
	witness := r.enter("bob", track.Plain)
	audio, video, screen := first.answer.Sent[0], first.answer.Sent[1], first.answer.Sent[2]
	stolen := track.Encoding{SSRC: video.RTX}
	for _, sent := range [][]track.Encoding{
		{stolen}, {audio, video}, {{SSRC: video.SSRC}}, {{}, {SSRC: 9000, RTX: audio.SSRC}}, {{}, screen},
		{{SSRC: 7}, {SSRC: 7}}, {{SSRC: wire.RelaySSRC}},
	} {
		if err := r.publish("cat", class, sent...); !errors.Is(err, ErrSSRCConflict) {
			t.Errorf("%+v: %v", sent, err)
		}
	}
	first.Leave(true)
	witness.agree(class)
	if err := r.publish("cat", class, stolen); !errors.Is(err, ErrSSRCConflict) {
		t.Errorf("after its publisher left: %v", err)
	}
	witness.Leave(true)
	if err := r.publish("cat", class, stolen); err != nil {
		t.Errorf("after everyone left: %v", err)
	}
}

func TestAnswerMustFitItsConnection(t *testing.T) {
	c := (&rig{T: t}).enter("ann", track.Plain)
	if err := c.reply(); !errors.Is(err, ErrNoOffer) {
		t.Error(err)
	}
	c.answer.Sent[1] = track.Encoding{}
	c.agree(class)
	c.answer.Sent[0].SSRC = 9
	if err := c.try(class); !errors.Is(err, ErrAnswerChanged) {
		t.Error(err)
	}
}

func TestAStandbysFirstOfferIsEnoughForThoseWhoComeLater(t *testing.T) {
	r := &rig{T: t}
	ann := r.adopter("ann", whole)
	r.adopter("bob", whole).Leave(false)
	bob := r.adopter("bob", func(sent []track.Encoding) { sent[1] = track.Encoding{} })
	cat := r.adopter("cat", func(sent []track.Encoding) { sent[1].RTX = 77 })
	if ann.OfferDue(class) || ann.gets(bob, 0) != track.Large || ann.gets(cat, 1) != track.Large {
		t.Errorf("ann needs another offer: %v", ann.Views(nil))
	}
}

func TestAPresetThatCarriedMediaIsNeverUsedAgain(t *testing.T) {
	r := &rig{T: t}
	ann, bob := r.adopter("ann", whole), r.adopter("bob", whole)
	bob.Leave(true)
	if !ann.OfferDue(class) {
		t.Error("ann is not told of bob's next SSRCs")
	}
	if err := r.publish("bob", class, bob.answer.Sent...); !errors.Is(err, ErrSSRCConflict) {
		t.Errorf("the same SSRCs again: %v", err)
	}
	again := r.adopter("bob", whole)
	if ann.agree(class); slices.Equal(again.answer.Sent, bob.answer.Sent) || ann.gets(again, 1) == "" || ann.gets(bob, 1) != "" {
		t.Errorf("bob had %v, and now has %v", bob.answer.Sent, again.answer.Sent)
	}
}

func TestNobodyPublishesUnderAnothersPreset(t *testing.T) {
	r := &rig{T: t}
	slots := r.adopter("ann", whole).offer.Slots
	bobs, cats := slots[:2], slots[2:]
	if err := r.publish("cat", class, cats[0].Encoding, track.Encoding{SSRC: cats[1].SSRC, RTX: bobs[1].RTX}); !errors.Is(err, ErrSSRCConflict) {
		t.Errorf("cat took the RTX of bob's preset: %v", err)
	}
	// The second time bob has been removed, but ann still shows these SSRCs under his name.
	for _, members := range [][]string{class, {"ann", "cat"}} {
		if err := r.publish("cat", members, bobs[0].Encoding, bobs[1].Encoding); !errors.Is(err, ErrSSRCConflict) {
			t.Errorf("among %v: %v", members, err)
		}
	}
	if r.room.presets["bob"] != nil {
		t.Error("a removed member's preset is kept")
	}
}

func TestAPublisherWithItsOwnSSRCsIsOfferedInPlaceOfItsPreset(t *testing.T) {
	r := &rig{T: t}
	ann, bob := r.adopter("ann", whole), r.enter("bob", track.Plain)
	if len(bob.message.Streams) != 1 || bob.message.Preset != (protocol.SSRCs{}) {
		t.Errorf("bob did not ask for presets, and got %+v and %+v", bob.message.Streams, bob.message.Preset)
	}
	if !ann.OfferDue(class) {
		t.Fatal("no offer is due to ann")
	}
	if ann.agree(class); ann.gets(bob, 0) == "" || bob.gets(ann, 0) == "" {
		t.Errorf("ann gets %v, and bob %v", ann.Views(nil), bob.Views(nil))
	}
}

// An unused preset can come back before the offer that withdrew it is answered.
func TestAStreamThatTheLastOfferWithdrewIsNotSent(t *testing.T) {
	r := &rig{T: t}
	firstTry := r.adopter("bob", whole)
	ann := r.enter("ann", track.Plain)
	firstTry.Leave(false)
	ann.take(class)
	bob := r.adopter("bob", whole)
	if ann.gets(bob, 0) != "" {
		t.Errorf("ann gets %v, and her offer is %+v", ann.Views(nil), ann.offer.Slots)
	}
	if ann.agree(class); ann.gets(bob, 0) == "" {
		t.Error("ann never gets bob again")
	}
}

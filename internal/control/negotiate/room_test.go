package negotiate

import (
	"errors"
	"testing"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

// publish has a member answer with these encodings, and leave.
func (r *rig) publish(member string, members []string, sent ...track.Encoding) error {
	c := r.join(Config{Member: member})
	defer c.Leave()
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
	first.Leave()
	witness.agree(class)
	if err := r.publish("cat", class, stolen); !errors.Is(err, ErrSSRCConflict) {
		t.Errorf("after its publisher left: %v", err)
	}
	witness.Leave()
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

func TestAPlainClientIsOfferedOnlyThoseWhoPublish(t *testing.T) {
	r := &rig{T: t}
	ann, bob := r.enter("ann", track.Plain), r.enter("bob", track.Plain)
	if len(bob.message.Streams) != 1 || !ann.OfferDue(class) {
		t.Fatalf("bob got %+v, or no offer is due to ann", bob.message.Streams)
	}
	if ann.agree(class); ann.gets(bob, 0) == "" || bob.gets(ann, 0) == "" {
		t.Errorf("ann gets %v, and bob %v", ann.Views(nil), bob.Views(nil))
	}
}

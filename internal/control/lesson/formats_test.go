package lesson

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/negotiate"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

func TestFormatsStayBarredWhileAPlainMemberReconnectsOrFailsOver(t *testing.T) {
	none, all := negotiate.Formats{}, negotiate.Formats{RED: true, AV1: true}
	owner, standby := newRig("a", room.Room{Owner: "a"}), newRig("b", room.Room{Owner: "a"})
	owner.put("ann", mirrored).features = protocol.Features{RED: true, AV1: true}
	standby.sessions = owner.sessions[:1:1]
	if owner.allowedFormats() != all {
		t.Error("a format is barred for a room that plays it")
	}

	owner.sessions = append(owner.sessions, &Session{})
	mirror := owner.mirrorFor("b", nil)
	standby.withoutRED.onOwner, standby.withoutAV1.onOwner = mirror.NoRED, mirror.NoAV1
	owner.SetTime(dawn.Add(time.Hour))
	standby.SetTime(dawn.Add(time.Hour))
	standby.record.Owner = "b"
	for name, l := range map[string]*rig{"the owner": owner, "the standby": standby} {
		l.allowedFormats() // at each upkeep
		l.sessions = l.sessions[:1]
		if l.SetTime(l.now.Add(formatAgainAfter / 2)); l.allowedFormats() != none {
			t.Errorf("%s allows a format while the plain member may be on their way", name)
		}
		if l.SetTime(l.now.Add(formatAgainAfter)); l.allowedFormats() != all {
			t.Errorf("%s bars a format for good", name)
		}
	}
}

// A browser may list a codec among its capabilities, and still decline the relay's parameters for it.
func TestAMemberWhoseAnswerLacksAV1BarsItWhateverTheirFeatures(t *testing.T) {
	l := newRig("a", room.Room{})
	s := &Session{features: protocol.Features{AV1: true}}
	s.party = l.offers.Join(negotiate.Config{Member: "ann", Layout: track.None, Features: s.features, Transport: (&fakePeer{}).Transport()})
	l.sessions = []*Session{s}
	offer, err := transport.ParseOffer(s.party.Offer(nil).SDP)
	if err != nil || !l.allowedFormats().AV1 {
		t.Fatalf("before the answer, the room allows %+v: %v", l.allowedFormats(), err)
	}
	answer := transport.Answer{ICE: transport.NewCredentials(), Fingerprint: "sha-256 CD"}
	if _, err := s.party.Answer(answer.Marshal(offer)); err != nil || l.allowedFormats().AV1 {
		t.Errorf("after it, the room allows %+v: %v", l.allowedFormats(), err)
	}
}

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

// speaker gives a member a session with a microphone and a control channel, whose first offer is answered.
func (r *rig) speaker(t *testing.T, member string) *Session {
	_ = r.record.SetMember(member, "", room.Student)
	s := r.put(member, mirrored)
	s.party.Leave()
	s.party = r.offers.Join(negotiate.Config{
		Member: member, Layout: track.NewLayout(track.Microphone), Features: protocol.Features{Channel: true}, Transport: s.media.Transport(),
	})
	offer, _ := transport.ParseOffer(s.party.Offer(r.publishersFor(s)).SDP)
	answer := transport.Answer{ICE: transport.NewCredentials(), Fingerprint: "sha-256 CD", Sent: []track.Encoding{{SSRC: uint32(100 * len(r.sessions))}}}
	if _, err := s.party.Answer(answer.Marshal(offer)); err != nil {
		t.Fatal(err)
	}
	r.Connected(s)
	r.Applied(s, offer.Version, nil)
	r.sendOffers()
	r.wait(0)
	return s
}

func (r *rig) linesTo(s *Session) (versions []int) {
	for _, a := range emitted[SendLines](r) {
		if a.Peer == s.media {
			versions = append(versions, a.Version)
		}
	}
	return versions
}

func TestAJoinCostsTheOthersOnlyLinesAndOneAtATime(t *testing.T) {
	for _, relay := range []string{"owner", "standby"} {
		r := newRig(relay, room.Room{Owner: "owner"})
		ann := r.speaker(t, "ann")
		r.speaker(t, "bob")
		if r.speaker(t, "cat"); len(r.linesTo(ann)) != 1 || len(ann.party.Views(nil)) > 0 {
			t.Fatalf("before any reply, the %s has sent %v, and forwards %v", relay, r.linesTo(ann), ann.party.Views(nil))
		}
		r.Applied(ann, 2, nil)
		r.Applied(ann, 3, nil)
		if len(ann.party.Views(nil)) != 2 || len(emitted[AskOwner](r)) > 0 {
			t.Errorf("the %s forwards %v, after %v", relay, ann.party.Views(nil), r.actions)
		}
		if r.wait(appliedWithin + time.Second); len(r.sent(ann.channel, protocol.TypeOffer)) > 0 {
			t.Errorf("the %s made a whole offer too", relay)
		}
	}
}

func TestLinesWithNoReplyGiveWayToAWholeOffer(t *testing.T) {
	r := newRig("owner", room.Room{Owner: "owner"})
	ann := r.speaker(t, "ann")
	r.speaker(t, "bob")
	r.wait(appliedWithin)
	r.Applied(ann, 2, nil) // a slow device's, which must not make it start again
	r.wait(0)
	offers := r.sent(ann.channel, protocol.TypeOffer)
	if len(offers) != 1 || len(offers[0].Tracks) != 1 || len(r.linesTo(ann)) != 1 || len(ann.party.Views(nil)) > 0 {
		t.Errorf("Ann was sent the lines %v and %d offers, and gets %v", r.linesTo(ann), len(offers), ann.party.Views(nil))
	}
}

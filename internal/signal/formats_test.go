package signal

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/negotiate"
	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

func TestFormatsStayBarredWhileAPlainMemberReconnectsOrFailsOver(t *testing.T) {
	none, all := negotiate.Formats{}, negotiate.Formats{RED: true, AV1: true}
	synctest.Test(t, func(t *testing.T) {
		browser := &session{mirrored: true, party: &negotiate.Party{}, features: protocol.Features{RED: true, AV1: true}}
		owner := &lesson{hub: &Hub{config: Config{Relay: "a"}}, sessions: []*session{browser}}
		standby := &lesson{hub: &Hub{config: Config{Relay: "b"}}, sessions: []*session{browser}}
		owner.record.Owner, standby.record.Owner = "a", "a"
		if owner.allowedFormats() != all {
			t.Error("a format is barred for a room that plays it")
		}

		owner.sessions = append(owner.sessions, &session{})
		mirror := owner.mirrorFor("b", nil)
		standby.withoutRED.onOwner, standby.withoutAV1.onOwner = mirror.NoRED, mirror.NoAV1
		time.Sleep(time.Hour)
		standby.record.Owner = "b"
		for name, l := range map[string]*lesson{"the owner": owner, "the standby": standby} {
			l.allowedFormats() // at each upkeep
			l.sessions = l.sessions[:1]
			if time.Sleep(formatAgainAfter / 2); l.allowedFormats() != none {
				t.Errorf("%s allows a format while the plain member may be on their way", name)
			}
			if time.Sleep(formatAgainAfter); l.allowedFormats() != all {
				t.Errorf("%s bars a format for good", name)
			}
		}
	})
}

// A browser may list a codec among its capabilities, and still decline the relay's parameters for it.
func TestAMemberWhoseAnswerLacksAV1BarsItWhateverTheirFeatures(t *testing.T) {
	l := &lesson{hub: &Hub{config: Config{Relay: "a"}}}
	s := &session{features: protocol.Features{AV1: true}}
	s.party = l.offers.Join(negotiate.Config{Member: "ann", Layout: track.None, Features: s.features, Transport: transport.Offer{
		ICE: transport.NewCredentials(), Fingerprint: "sha-256 AB", Candidates: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:9")},
	}})
	l.sessions = []*session{s}
	offer, err := transport.ParseOffer(s.party.Offer(nil).SDP)
	if err != nil || !l.allowedFormats().AV1 {
		t.Fatalf("before the answer, the room allows %+v: %v", l.allowedFormats(), err)
	}
	answer := transport.Answer{ICE: transport.NewCredentials(), Fingerprint: "sha-256 CD"}
	if _, err := s.party.Answer(answer.Marshal(offer)); err != nil || l.allowedFormats().AV1 {
		t.Errorf("after it, the room allows %+v: %v", l.allowedFormats(), err)
	}
}

package signal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/negotiate"
	"github.com/brightbay/brightrelay/internal/protocol"
)

func TestREDStaysBarredWhileAPlainMemberReconnectsOrFailsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		browser := &session{mirrored: true, party: &negotiate.Party{}, features: protocol.Features{RED: true}}
		owner := &lesson{hub: &Hub{config: Config{Relay: "a"}}, sessions: []*session{browser}}
		standby := &lesson{hub: &Hub{config: Config{Relay: "b"}}, sessions: []*session{browser}}
		owner.record.Owner, standby.record.Owner = "a", "a"
		if owner.barsRED() {
			t.Error("RED is barred for a room that plays it")
		}

		owner.sessions = append(owner.sessions, &session{})
		standby.withoutRED.onOwner = owner.mirrorFor("b", nil).NoRED
		time.Sleep(time.Hour)
		standby.record.Owner = "b"
		for name, l := range map[string]*lesson{"the owner": owner, "the standby": standby} {
			l.barsRED() // at each upkeep
			l.sessions = l.sessions[:1]
			if time.Sleep(redAgainAfter / 2); !l.barsRED() {
				t.Errorf("%s allows RED while the plain member may be on their way", name)
			}
			if time.Sleep(redAgainAfter); l.barsRED() {
				t.Errorf("%s bars RED for good", name)
			}
		}
	})
}

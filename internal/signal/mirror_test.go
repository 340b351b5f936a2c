package signal

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/negotiate"
)

func TestStandbysLearnOfAThinUplinkButNotOfItsSmallChanges(t *testing.T) {
	s := &session{mirrored: true, party: &negotiate.Party{}}
	l := &lesson{hub: &Hub{config: Config{Relay: "owner"}}, sessions: []*session{s}}
	for _, step := range []struct{ estimate, told int }{
		{4_000_000, 0}, {2_500_000, 0}, {700_000, 700_000}, {780_000, 700_000}, {500_000, 500_000}, {4_000_000, 0},
	} {
		l.mirrorUplink(s, step.estimate)
		if told := l.mirrorFor("standby", nil).Guests[0].UplinkBps; told != step.told {
			t.Errorf("at an estimate of %d, the standby is told %d", step.estimate, told)
		}
	}
}

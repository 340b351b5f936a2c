package signal

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/wallclock"
)

func TestNoTokenIsJudgedBeforeThePeersHaveVotedOnTheTime(t *testing.T) {
	config := &Config{Clock: wallclock.New(time.Now)}
	if _, refusal := config.verify(""); refusal == nil || refusal.Code != protocol.CodeUnavailable {
		t.Errorf("refused with %v, which a client does not try again", refusal)
	}
}

package signal

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/wallclock"
)

func TestNoTokenIsJudgedBeforeThePeersHaveVotedOnTheTime(t *testing.T) {
	h := &Hub{config: Config{Clock: wallclock.New(time.Now)}}
	if _, refusal := h.admit(&socket{}); refusal == nil || refusal.Code != protocol.CodeUnavailable {
		t.Errorf("refused with %v, which a client does not try again", refusal)
	}
}

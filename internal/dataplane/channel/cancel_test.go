package channel

import (
	"bytes"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/link"
)

func TestACancelledValueNeverArrivesUnderAnotherBeginning(t *testing.T) {
	secret, cut := append([]byte("ann:"), bytes.Repeat([]byte("x"), 40_000)...), 0
	for seed := range uint64(60) {
		p := newPair(t, link.Config{Loss: 0.3, Burst: ms, Delay: 40 * ms}, seed)
		p.run(2 * time.Second)
		check(t, p.relay.Send(Messages, secret))
		p.run(ms)
		check(t, p.relay.Send(Messages, []byte("ann:unsent")))
		check(t, p.relay.Send(Messages, []byte("bob:kept")))
		p.relay.Cancel(Messages, []byte("ann:"))
		p.run(5 * time.Second)
		got := p.client.got[Messages]
		if len(got) != 3 || string(got[1].value) != "\x00" || string(got[2].value) != "bob:kept" || p.relay.Backlog(Messages) != 0 {
			t.Fatalf("seed %d: got %v", seed, got)
		}
		first := got[0].value
		if first[0] != 0 && !bytes.HasPrefix(first, secret[:maxFragment]) {
			t.Fatalf("seed %d: the value begins with %q", seed, first[:4])
		}
		if 1 < len(first) && len(first) < len(secret) {
			cut++
		}
	}
	if cut < 3 {
		t.Errorf("only %d values were cancelled in mid-flight", cut)
	}
}

package capacity

import (
	"testing"
	"time"
)

func TestTimeThatOthersTakeIsWorkAndTheRelaysOwnSignallingIsNot(t *testing.T) {
	for name, c := range map[string]struct {
		Times
		want time.Duration
	}{
		"stolen":                   {Times{Elapsed: Window, Awake: 90 * ms, CPU: 60 * ms}, 90 * ms},
		"behind its own threads":   {Times{Elapsed: Window, Awake: 90 * ms, CPU: 60 * ms, Queued: 35 * ms, Overslept: 5 * ms, Rivals: 35 * ms}, 60 * ms},
		"behind another process":   {Times{Elapsed: Window, Awake: 90 * ms, CPU: 60 * ms, Queued: 30 * ms, Rivals: 4 * ms}, 86 * ms},
		"woken late by a like one": {Times{Elapsed: Window, Awake: 30 * ms, CPU: 30 * ms, Queued: 25 * ms, Overslept: 25 * ms}, 55 * ms},
		"woken late while idle":    {Times{Elapsed: Window, Awake: 2 * ms, CPU: 2 * ms, Queued: 50 * ms, Overslept: 50 * ms}, 4 * ms},
		"with a quarter of a core": {Times{Elapsed: 280 * ms, Awake: 280 * ms, CPU: 70 * ms, Queued: 210 * ms}, 280 * ms},
		"paused":                   {Times{Elapsed: time.Second, Awake: time.Second, CPU: 60 * ms}, 60 * ms},
	} {
		if got := c.Worked(); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestOnACoreThatOthersFillWorkIsPricedAsAShareOfWhatIsLeft(t *testing.T) {
	for name, c := range map[string]struct {
		queued time.Duration
		taken  float64
		want   time.Duration
	}{
		"beside other relays":         {16 * ms, 0.75, 60 * ms},
		"beside work that yields":     {ms, 0.75, 18 * ms},
		"beside its own store member": {16 * ms, 0.25, 15 * ms},
	} {
		// In a crowd, its own signalling could explain every wait.
		times := Times{Elapsed: Window, Awake: 15 * ms, CPU: 15 * ms, Queued: c.queued, Overslept: c.queued, Rivals: 16 * ms}
		if got := times.Priced(c.taken); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

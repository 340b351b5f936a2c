package shard

import "testing"

func TestACutOffRelayShowsNoLifeToAClientThatItCannotHear(t *testing.T) {
	r := newRig(t, 1)
	a, _ := r.pair(r.room(false))
	r.engine.SetCutOff(true)
	r.until("a check to be withheld", func() bool {
		a.session.Probe()
		return r.counted(SendsWhileCutOff) > 0
	})
	a.poll()
	a.probeReplies = nil
	r.until("a check to reach a client that is heard again", func() bool {
		a.speak()
		a.session.Probe()
		a.poll()
		return len(a.probeReplies) > 0
	})
}

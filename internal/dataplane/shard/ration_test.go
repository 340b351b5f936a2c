package shard

import (
	"testing"
	"time"
)

func TestARationedHandshakeSendsEachFlightWholeAndSeldom(t *testing.T) {
	var ration flightRation
	sent := ""
	for now := time.Second; now < 2*time.Second; now += 100 * time.Millisecond {
		for i, datagram := range []byte("aaabbb") {
			if ration.allows(now+time.Duration(i)*time.Millisecond, []byte{datagram}) {
				sent += string(datagram)
			}
		}
	}
	if sent != "abab" {
		t.Errorf("it sent %q", sent)
	}
}

package main

import "testing"

func TestATwoWayConnectionLosesOnlyOnItsSubscribingLeg(t *testing.T) {
	const video, receiverReport, stun = 96, 201, 1
	for name, c := range map[string]struct {
		first, second byte
		up, lossy     bool
	}{
		"published media":           {0x80, video, true, false},
		"publisher's report":        {0x80, senderReport, true, false},
		"NACK to the publisher":     {0x81, transportFeedback, false, false},
		"PLI to the publisher":      {0x81, payloadFeedback, false, false},
		"subscribed media":          {0x90, video, false, true},
		"subscriber's NACK":         {0x81, transportFeedback, true, true},
		"subscriber's PLI":          {0x81, payloadFeedback, true, true},
		"subscriber's report":       {0x81, receiverReport, true, true},
		"relay's compound report":   {0x81, receiverReport, false, true},
		"check of the connectivity": {0, stun, true, true},
	} {
		packet := append([]byte{c.first, c.second}, make([]byte, 18)...)
		if got := subscribingHalf(packet, c.up); got != c.lossy {
			t.Errorf("%s: exposed to loss: %v", name, got)
		}
	}
}

package media

import (
	"testing"
	"time"
)

type rtcpCounter struct {
	recorder
	packets int
}

func (c *rtcpCounter) SendRTCP([]byte) { c.packets++ }

func TestARationedRelayInsuresNothingAndSendsFewSignsOfLife(t *testing.T) {
	for rationed, want := range map[bool][2]int{false: {50, 65}, true: {9, 16}} {
		p, newcomer := newPair(t, DefaultBudget), &rtcpCounter{}
		p.core.SetRationed(rationed)
		p.room.Join(p.now, PeerConfig{Epoch: 2, Output: newcomer})
		if p.play(2 * time.Second); newcomer.packets < want[0] || newcomer.packets > want[1] || p.viewer.down.repair.Thrifty != rationed {
			t.Errorf("rationed is %v: %d RTCP packets, and thrift is %v", rationed, newcomer.packets, p.viewer.down.repair.Thrifty)
		}
	}
}

func TestARationedRelayRepeatsItsFirstAnnouncementsSoon(t *testing.T) {
	p, newcomer := newPair(t, DefaultBudget), &rtcpCounter{}
	p.core.SetRationed(true)
	p.room.Join(p.now, PeerConfig{Epoch: 2, Output: newcomer})
	if p.play(200 * time.Millisecond); newcomer.packets < 4 {
		t.Errorf("%d RTCP packets", newcomer.packets)
	}
}

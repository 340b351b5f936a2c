package shard

import (
	"bytes"
	"testing"

	"github.com/brightbay/brightrelay/internal/dataplane/channel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

func (c *client) receiveOnChannel(datagram []byte) {
	if c.channel == nil {
		return
	}
	if c.channelLoses > 0 {
		c.channelLoses--
		return
	}
	if c.channel.Receive(datagram, func(_ channel.Lane, value []byte) { c.values = append(c.values, bytes.Clone(value)) }) == channel.None {
		c.channelBytes += len(datagram)
	}
}

func (c *client) pollChannel() {
	for _, lane := range []channel.Lane{channel.Control, channel.Messages} {
		for now := udp.Now(); c.channel != nil && c.channel.Due(lane) <= now; {
			c.send(c.channel.Poll(now, lane, c.rig.outbox.Buffer()))
		}
	}
}

func openWithChannel(t *testing.T, standby bool) (*rig, *client) {
	r := newRig(t, 1)
	r.channels = true
	c := r.open(r.room(standby), "a")
	if err := c.negotiate(); err != nil {
		t.Fatal(err)
	}
	return r, c
}

func TestValuesCrossTheChannelOfAnOwnerAndOfAStandby(t *testing.T) {
	for _, standby := range []bool{false, true} {
		r, c := openWithChannel(t, standby)
		c.session.SendValue(channel.Control, []byte("before the handshake,"))
		if c.connect(); !c.session.HasChannel() {
			t.Fatal("the session is connected, and has no channel")
		}
		c.session.SendValue(channel.Control, []byte("after it"))
		_ = c.channel.Send(channel.Messages, []byte("up"))
		r.until("the values", func() bool { return len(c.values) == 2 && len(c.relayGot) == 1 })
		if got := string(bytes.Join(append(c.values, <-c.relayGot), []byte(" "))); got != "before the handshake, after it up" {
			t.Errorf("got %q", got)
		}
	}
}

func TestAChannelKeepsToItsShareOfAThinLink(t *testing.T) {
	const link = 800 * unit.Kbps
	r, c := openWithChannel(t, true)
	c.session.SetLinks(0, media.Downlink{Bps: int(link)})
	began := udp.Now()
	c.connect()
	c.session.SendValue(channel.Messages, make([]byte, 8000))
	r.until("the value", func() bool { return len(c.values) == 1 })
	if most := (link / 8).BytesIn(udp.Now()-began) + channelBurst + channel.MaxDatagram; float64(c.channelBytes) > most {
		t.Errorf("it sent %d bytes in a time that allows %.0f", c.channelBytes, most)
	}
}

func TestTheLastValueLeavesBeforeItsSessionCloses(t *testing.T) { awaitTheLastValue(t, 0) }

func TestTheLastValueOutlivesTwoLostDatagrams(t *testing.T) { awaitTheLastValue(t, 2) }

func TestTheLastValueOutlivesABurstOfLoss(t *testing.T) {
	r, c := closeWithAValue(t, 10)
	r.until("the last value", func() bool {
		_ = c.channel.Send(channel.Control, []byte("still here"))
		return len(c.values) == 2
	})
}

func awaitTheLastValue(t *testing.T, lost int) {
	r, c := closeWithAValue(t, lost)
	r.until("the last value", func() bool { return len(c.values) == 2 })
}

func closeWithAValue(t *testing.T, lost int) (*rig, *client) {
	r, c := openWithChannel(t, false)
	c.connect()
	c.session.SendValue(channel.Control, []byte("welcome"))
	r.until("the first value", func() bool { return len(c.values) == 1 })
	c.channelLoses = lost
	c.session.SendValue(channel.Control, []byte("removed"))
	c.session.MarkFinal()
	c.session.Close()
	return r, c
}

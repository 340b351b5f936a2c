package shard

import (
	"bytes"
	"testing"

	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// stalledOnTURN moves a listener to a leg that sends nothing, and returns a packet of the speaker's that waits in it.
func (r *rig) stalledOnTURN(speaker, listener *client) (leg *tunnel.Leg, waiting []byte) {
	listener.conn = r.socket()
	leg = r.engine.Tunnels().Open(listener.conn.Addr(), listener.conn.Addr(), func() {})
	r.clients = []*client{speaker}
	r.until("a packet for TURN", func() bool {
		listener.send(listener.check())
		listener.speak()
		speaker.speak()
		for _, p := range listener.conn.Receive(r.inbox) {
			if h, _ := wire.ParseRTP(p.Data); transport.Classify(p.Data) == transport.RTP && h.SSRC == speaker.answer.Sent[0].SSRC {
				waiting = bytes.Clone(p.Data)
			}
		}
		return waiting != nil
	})
	return leg, waiting
}

func TestWhatWaitsInTURNLeavesOnlyIfItStillMay(t *testing.T) {
	denying := func(source track.Source) media.Access {
		return media.Access{Denied: track.SetOf(source)}
	}
	lockSharedSound := func(s, _ *Session) {
		s.shard.call(func() { s.offered = []track.Track{{Source: track.ScreenAudio, Encodings: s.offered[0].Encodings}} })
		s.SetAccess(denying(track.Screen))
	}
	for name, c := range map[string]struct {
		change func(speaker, listener *Session)
		leaves bool
	}{
		"a mute":              {change: func(s, _ *Session) { s.SetAccess(denying(track.Microphone)) }},
		"a screen's sound":    {change: lockSharedSound},
		"a removal":           {change: func(s, _ *Session) { s.Close() }},
		"a hidden speaker":    {change: func(s, l *Session) { l.SetAccess(media.Access{Hidden: []string{s.ID()}}) }},
		"another track's bar": {change: func(s, _ *Session) { s.SetAccess(denying(track.Camera)) }, leaves: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			speaker, listener := r.pair(r.room(false))
			leg, waiting := r.stalledOnTURN(speaker, listener)
			if c.change(speaker.session, listener.session); leg.Release(leg.Unpack(waiting)) != c.leaves {
				t.Errorf("the packet leaves: %v", !c.leaves)
			}
		})
	}
}

func TestASessionSettlesWithTheLegThatItLeaves(t *testing.T) {
	for _, closed := range []bool{false, true} {
		r := newRig(t, 1)
		speaker, listener := r.pair(r.room(false))
		leg, _ := r.stalledOnTURN(speaker, listener)
		if listener.conn = r.socket(); closed {
			leg.Close()
			r.engine.shards[0].call(listener.session.dropClosedLeg)
		}
		r.until("the new path", func() bool {
			listener.send(listener.check())
			listener.speak()
			return !listener.session.tunnelled.Load()
		})
		if kept := leg.Settle(); kept > 0 {
			t.Errorf("closed %v: it kept the tokens of %d bytes that never left", closed, kept)
		}
	}
}

func TestNACKsThatHaveWaitedTooLongAreCounted(t *testing.T) {
	r := newRig(t, 1)
	speaker, listener := r.pair(r.room(false))
	r.hears(listener, speaker)
	nack := wire.AppendNACK(nil, listener.answer.Sent[0].SSRC, speaker.answer.Sent[0].SSRC, []uint16{1, 2, 40})
	listener.send(r.engine.Tunnels().StampArrival(listener.sender.SealRTCP(nil, nack), tunnel.Arrival{At: udp.Now() - 2*maxWait}))
	r.until("three late NACKs", func() bool { return r.engine.Stats().Media[counter.RefusedLate] == 3 })
}

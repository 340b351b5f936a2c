package shard

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/transport"
)

func TestAPacketsAgeRunsFromWhenItReachedTURN(t *testing.T) {
	for _, way := range []string{"socket", "inlet"} {
		t.Run(way, func(t *testing.T) {
			r := newRig(t, 1)
			a, b := r.pair(r.room(false))
			speak := func(ago time.Duration) {
				stamped := r.engine.Tunnels().StampArrival(a.audio(speech), tunnel.Arrival{At: udp.Now() - ago})
				if way == "socket" {
					a.send(stamped)
				} else {
					r.engine.shards[0].inlet.Put(tunnel.Datagram{Data: stamped, From: a.conn.Addr(), At: udp.Now()})
				}
			}
			r.until("the drops", func() bool { speak(2 * maxWait); return r.counted(DroppedStale) > 5 })
			if b.audioReceived > 0 {
				t.Errorf("%d old packets were forwarded", b.audioReceived)
			}
			r.until("fresh audio", func() bool { speak(0); return b.audioReceived > 0 })
		})
	}
}

func TestTURNIsToldEachPacketsLimitsAndOfTheSessionsEnd(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	a, b := r.pair(room)
	cuts := make(chan struct{}, 10)
	b.conn = r.socket()
	leg := r.engine.Tunnels().Open(b.conn.Addr(), b.conn.Addr(), func() { cuts <- struct{}{} })
	r.clients = []*client{a}

	const age = maxWait / 2
	var first, resend tunnel.Parcel
	var sentAt time.Duration
	r.until("a packet for TURN", func() bool {
		b.send(b.check())
		b.speak()
		sentAt = udp.Now()
		a.send(r.engine.Tunnels().StampArrival(a.audio(speech), tunnel.Arrival{At: sentAt - age}))
		for _, p := range b.conn.Receive(r.inbox) {
			if transport.Classify(p.Data) == transport.RTP {
				first = leg.Unpack(bytes.Clone(p.Data))
				leg.Release(first)
			}
		}
		return first.SendBy != 0
	})
	b.receiveRTP(first.Packet)
	if first.Resend || first.SendBy > udp.Now()+maxHold || first.GoneBy > sentAt-age+PacketLifetime {
		t.Errorf("at %v, the limits are %+v", sentAt, first.Limits)
	}

	expires := udp.Now() + time.Millisecond
	r.until("a resend that is paid for", func() bool {
		r.engine.shards[0].call(func() { resend = leg.Unpack(b.session.stamp([]byte("again"), expires)) })
		return resend.Resend && leg.Release(resend)
	})
	if resend.SendBy > expires {
		t.Errorf("a resend that expires at %v has the limits %+v", expires, resend.Limits)
	}
	if room.SetBudget(media.DefaultBudget); leg.Release(resend) {
		t.Error("a resend may leave under a budget that has changed")
	}
	if b.session.Close(); len(cuts) != 1 {
		t.Error("what waits in TURN outlives the session")
	}
}

func TestNothingGoesToThePortOfAnAllocationThatHasEnded(t *testing.T) {
	r := newRig(t, 1)
	a, b := r.pair(r.room(false))
	b.conn = r.socket()
	leg := r.engine.Tunnels().Open(b.conn.Addr(), b.conn.Addr(), func() {})
	r.clients = []*client{a}
	arrived := func() (media int) {
		b.send(r.engine.Tunnels().StampArrival(b.check(), tunnel.Arrival{At: udp.Now()}))
		b.speak()
		a.speak()
		for _, p := range b.conn.Receive(r.inbox) {
			if transport.Classify(p.Data) == transport.RTP {
				media++
			}
		}
		return media
	}
	r.until("a packet for TURN", func() bool { return arrived() > 0 })
	leg.Close()
	r.until("the first packet that is withheld", func() bool { arrived(); return r.counted(SendsWithoutConsent) > 0 })
	arrived()
	r.until("more of them", func() bool {
		if arrived() > 0 {
			t.Fatal("the port's next holder is sent the session's media")
		}
		return r.counted(SendsWithoutConsent) > 20
	})
}

func TestAResetOfTURNEndsTheSessionUnlessItHadStalled(t *testing.T) {
	r := newRig(t, 1)
	reset, stalled := r.pair(r.room(false))
	r.clients = nil
	closeLeg := func(s *Session, heard time.Duration) {
		s.shard.call(func() {
			s.legAt = s.path.Current()
			s.leg = r.engine.Tunnels().Open(s.legAt, s.legAt, func() {})
			s.path.Follow(udp.Now()+heard, s.legAt)
			s.leg.NoteReset()
			s.leg.Close()
			s.dropClosedLeg()
		})
	}
	closeLeg(stalled.session, -time.Second)
	closeLeg(reset.session, time.Minute) // however long this thread is held up
	if event := <-reset.events; event.Kind != Failed || !errors.Is(event.Err, ErrTURNReset) || stalled.session.ended.Load() {
		t.Errorf("the one got %+v, and the other has ended: %v", event, stalled.session.ended.Load())
	}
}

func TestACutForALateResendEndsTheSessionThoughItHadStalled(t *testing.T) {
	r := newRig(t, 1)
	cut, _ := r.pair(r.room(false))
	r.clients = nil
	s := cut.session
	s.shard.call(func() {
		s.legAt = s.path.Current()
		s.leg = r.engine.Tunnels().Open(s.legAt, s.legAt, func() {})
		s.path.Follow(udp.Now()-time.Second, s.legAt)
		s.leg.NoteExpiry(udp.Now() + time.Minute) // however long this thread is held up
		s.leg.Close()
		s.dropClosedLeg()
	})
	if event := <-cut.events; event.Kind != Failed || !errors.Is(event.Err, ErrTURNReset) {
		t.Errorf("it got %+v", event)
	}
}

// A packet that is dated from before a silence is too old to be forwarded.
func TestOneClientsDroppedPacketsAgeNoOtherRoomsRepairs(t *testing.T) {
	for name, dropped := range map[string]func(*client) ([]byte, Counter){
		"oversized": func(c *client) ([]byte, Counter) { return c.audio(make([]byte, wire.MaxPacket)), DroppedOversized },
		"old in TURN": func(c *client) ([]byte, Counter) {
			return c.rig.engine.Tunnels().StampArrival(c.audio(speech), tunnel.Arrival{At: udp.Now() - 2*maxWait}), DroppedStale
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			other, _ := r.pair(r.room(false))
			speaker, listener := r.pair(r.room(false))
			r.hears(listener, speaker)
			repaired := false
			r.until("a repair to be forwarded", func() bool {
				time.Sleep(media.DefaultBudget.MaxAge * 3 / 2)
				if listener.poll(); repaired {
					return true
				}
				packet, counter := dropped(other)
				before := r.counted(counter)
				other.send(packet)
				r.until("the drop", func() bool { return r.counted(counter) > before })
				lost := bytes.Clone(speaker.audio(speech))
				lostSeq := uint16(speaker.audioIndex)
				listener.onRTP = func(h wire.RTP, _ []byte) { repaired = repaired || h.Seq == lostSeq }
				speaker.speak()
				speaker.send(lost)
				return false
			})
		})
	}
}

func TestACheckThroughTURNIsAnsweredWithTheRelayedAddress(t *testing.T) {
	r := newRig(t, 1)
	_, b := r.pair(r.room(false))
	r.clients, b.conn = nil, r.socket()
	relayed := netip.MustParseAddrPort("192.0.2.1:50000")
	r.engine.Tunnels().Open(b.conn.Addr(), relayed, func() {})
	var mapped stun.XORMappedAddress
	r.until("a reply", func() bool {
		b.send(r.engine.Tunnels().StampArrival(b.check(), tunnel.Arrival{At: udp.Now()}))
		return slices.ContainsFunc(b.conn.Receive(r.inbox), func(p udp.Packet) bool {
			var reply stun.Message
			return stun.Decode(p.Data, &reply) == nil && mapped.GetFrom(&reply) == nil
		})
	})
	if mapped.String() != relayed.String() {
		t.Errorf("the reply names %v", mapped)
	}
}

func TestAShardWhoseInletOverflowsIsLagging(t *testing.T) {
	r := newRig(t, 1)
	a, b := r.pair(r.room(false))
	r.hears(b, a)
	s := r.engine.shards[0]
	lagsAfter := func(bytes int) (lagging bool) {
		s.call(func() {
			s.endWindow(udp.Now())
			for range bytes / 1000 {
				s.inlet.Put(tunnel.Datagram{Data: make([]byte, 1000), At: udp.Now()})
			}
			s.receiveInlet()
			s.meter.ticks = 1 // in a window of that length
			s.endWindow(s.meter.from + media.TickInterval)
			lagging = s.shared.lagging.Load()
		})
		return lagging
	}
	if fits, overflows, again := lagsAfter(socketBuffer/2), lagsAfter(2*socketBuffer), lagsAfter(0); fits || !overflows || again {
		t.Errorf("lagging: %t with room to spare, %t after an overflow, and %t in the next window", fits, overflows, again)
	}
}

func TestWhatAnEndedConnectionMayHaveHeldAgesFromThePacketBefore(t *testing.T) {
	r := newRig(t, 1)
	a, b := r.pair(r.room(false))
	a.conn = r.socket()
	leg := r.engine.Tunnels().Open(a.conn.Addr(), a.conn.Addr(), func() {})
	r.until("its move to TURN", func() bool { a.send(a.check()); a.speak(); return a.session.tunnelled.Load() })
	r.hears(b, a)
	silent := media.DefaultBudget.MaxAge + 2*heardResolution
	r.until("a silence", func() bool { return a.session.SinceMedia() > silent })

	a.audioIndex++ // the connection held that one
	held := uint16(a.audioIndex)
	leg.NoteDropped(udp.Now())
	r.hears(b, a)
	b.send(b.sender.SealRTCP(nil, wire.AppendNACK(nil, b.answer.Sent[0].SSRC, a.answer.Sent[0].SSRC, []uint16{held})))
	r.until("the NACK's refusal", func() bool { return r.engine.Stats().Media[counter.RefusedLate] == 1 })
}

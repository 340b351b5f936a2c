package shard

import (
	"bytes"
	"net/netip"
	"testing"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/transport"
)

// address is where the relay sends a client's packets.
func (c *client) address() (to netip.AddrPort) {
	c.session.shard.call(func() { to = c.session.path.Current() })
	return to
}

func (c *client) answerProbes() {
	for _, reply := range c.probeReplies {
		c.send(reply)
	}
	c.probeReplies = nil
}

// report is a receiver report under an SSRC that was never signalled.
func (c *client) report() []byte {
	return c.sender.SealRTCP(c.rig.outbox.Buffer(), []byte{0x80, 201, 0, 1, 9, 9, 9, 9})
}

func TestANewAddressIsFollowedWhateverTheClientSends(t *testing.T) {
	for name, sends := range map[string]func(*client){
		"checks":                       func(c *client) { c.send(c.check()); c.answerProbes() },
		"reports":                      func(c *client) { c.send(c.report()); c.answerProbes() },
		"checks and reports, no reply": func(c *client) { c.send(c.check()); c.send(c.report()) },
	} {
		for role, standby := range map[string]bool{"owner": false, "standby": true} {
			t.Run(role+" gets "+name, func(t *testing.T) {
				t.Parallel()
				r := newRig(t, 1)
				room := r.room(standby)
				a, b := r.pair(room)
				b.send(b.report())
				b.conn = r.socket()
				r.until("the new address", func() bool { sends(b); return b.address() == b.conn.Addr() })
				if contact, _ := b.session.Contact(); contact.SinceMove > patience {
					t.Error("the move does not show")
				}
				room.Activate()
				r.hears(b, a)
			})
		}
	}
}

func TestAStandbyFollowsNoRecording(t *testing.T) {
	r := newRig(t, 1)
	_, b := r.pair(r.room(true))
	r.until("a probe", func() bool { b.session.Probe(); return len(b.probeReplies) > 0 })
	recording := [][]byte{b.check(), bytes.Clone(b.report()), bytes.Clone(b.audio(speech)), b.probeReplies[0]}
	for _, packet := range recording {
		b.send(packet)
	}
	recorder := r.socket()
	var passedOn int
	r.until("three challenges", func() bool {
		for _, packet := range recording {
			b.sendFrom(recorder, packet)
		}
		for _, p := range recorder.Receive(udp.NewInbox()) {
			// The recorder has the client answer, and repeats that.
			if reply := transport.AnswerProbe(p.Data, b.answer.ICE); reply != nil {
				b.send(reply)
				recording, passedOn = append(recording, reply), passedOn+1
			}
		}
		return passedOn > 3
	})
	if changes := r.counted(AddressChanges); changes != 0 || b.address() != b.conn.Addr() {
		t.Errorf("%d changes of address", changes)
	}
}

func TestAReplyMovesThePathOnlyFromTheChallengedAddressWhileTheOldOneIsSilent(t *testing.T) {
	for _, name := range []string{"from elsewhere", "the old address speaks"} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			_, b := r.pair(r.room(true))
			r.clients = nil
			spare := r.socket()
			var reply []byte
			r.until("a challenge", func() bool {
				b.sendFrom(spare, b.check())
				for _, p := range spare.Receive(r.inbox) {
					if reply = transport.AnswerProbe(p.Data, b.answer.ICE); reply != nil {
						return true
					}
				}
				return false
			})
			if name == "from elsewhere" {
				spare = r.socket()
			} else {
				b.send(b.check())
			}
			b.sendFrom(spare, reply)
			r.until("the reply", func() bool {
				contact, _ := b.session.Contact()
				return contact.Replies+r.counted(DroppedUnauthenticated) > 0
			})
			if b.address() != b.conn.Addr() {
				t.Error("the path moved")
			}
		})
	}
}

func TestATakeoverStartsTheHandshakesThatWaitedAsAStandbys(t *testing.T) {
	r := newRig(t, 1)
	s := r.engine.shards[0]
	r.engine.standbys.mu.Lock()
	r.engine.standbys.serving = true // a line that never moves
	r.engine.standbys.mu.Unlock()
	waiting := func(room *Room) *client {
		c := r.open(room, "c")
		if err := c.negotiate(); err != nil {
			t.Fatal(err)
		}
		r.until("a reply", func() bool { c.send(c.check()); return c.replies > 0 })
		r.clients = nil
		return c
	}
	taken := r.room(true)
	other, c := waiting(r.room(true)), waiting(taken)
	s.call(func() {
		s.handshakes = maxHandshakes
		other.session.leaveLine()
	})
	taken.Activate()
	s.call(func() {
		s.handshakes-- // which makes room for one
		if s.startHandshakes(); c.session.handshake == nil {
			t.Error("the room is this relay's own, and its handshake still waits behind a standby's")
		}
	})
}

func TestABystanderWhoWinsRacesDoesNotKeepTheMedia(t *testing.T) {
	r := newRig(t, 1)
	a, b := r.pair(r.room(false))
	r.hears(a, b)
	bystander, replayed := r.socket(), r.counted(DroppedReplayed)
	for race := range uint64(10) {
		packet := bytes.Clone(b.audio(speech))
		b.sendFrom(bystander, b.check())
		b.sendFrom(bystander, packet)
		b.send(packet)
		r.until("both copies", func() bool { return r.counted(DroppedReplayed) > replayed+race })
		if b.address() != b.conn.Addr() {
			t.Fatalf("the media goes to the winner of race %d", race)
		}
	}
	if changes := r.counted(AddressChanges); changes > 2 {
		t.Errorf("%d changes of address, where only the first race may cause one and its undoing", changes)
	}
	b.conn = r.socket()
	r.until("a true move", func() bool { b.speak(); b.answerProbes(); return b.address() == b.conn.Addr() })
}

func TestAnotherRoomsSSRCsKeepNobodyFromBeingFollowed(t *testing.T) {
	r := newRig(t, 1)
	_, b := r.pair(r.room(false))
	r.lastSSRC -= 6
	r.pair(r.room(false))
	b.conn = r.socket()
	r.until("the new address", func() bool { b.speak(); b.answerProbes(); return b.address() == b.conn.Addr() })
}

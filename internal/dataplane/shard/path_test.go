package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/transport"
)

func TestStandbyCarriesMediaOnlyOnceActivated(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(true)
	a, b := r.pair(room)
	r.until("a drop", func() bool {
		a.speak()
		return r.counted(DroppedInactive) > 0
	})
	if _, carries := a.session.Stats(); carries || r.engine.Status()[0].Streams != 0 {
		t.Error("a standby carries media")
	}
	room.Activate()
	r.hears(b, a)
	r.hears(a, b)
	if status := r.engine.Status()[0]; status.Streams != 2 || status.Sessions != 2 || status.Rooms != 1 {
		t.Errorf("%+v", status)
	}
}

func TestNothingLeavesForAClosedSession(t *testing.T) {
	r := newRig(t, 1)
	a, b := r.pair(r.room(false))
	r.hears(b, a)
	a.speak()
	b.session.Close()
	for len(b.conn.Receive(r.inbox)) > 0 {
		continue
	}
	r.clients = []*client{a} // so that whatever comes for b stays in its socket
	r.until("refused checks", func() bool {
		a.speak()
		b.send(b.check())
		return r.counted(DroppedUnknownSender) >= 20
	})
	if got := b.conn.Receive(r.inbox); len(got) > 0 {
		t.Errorf("%d packets came", len(got))
	}
}

func TestBadPacketsAreCountedAndDisturbNobody(t *testing.T) {
	r := newRig(t, 1)
	a, b := r.pair(r.room(false))
	r.hears(b, a)
	stranger := r.socket()
	for _, c := range []struct {
		want Counter
		send func()
	}{
		{DroppedMalformed, func() { a.send([]byte("\xffjunk")) }},
		{DroppedMalformed, func() { a.send([]byte{0x8f, 96, 0}) }},
		{DroppedMalformed, func() { a.send(a.check()[:30]) }},
		{DroppedUnknownSender, func() { a.sendFrom(stranger, a.audio(speech)) }},
		{DroppedUnauthenticated, func() { a.send(append(a.audio(speech), 0)) }},
		{DroppedUnauthenticated, func() {
			check := transport.NewCheck(a.answer.ICE, transport.Credentials{Ufrag: a.offer.ICE.Ufrag, Password: "wrong"})
			a.sendFrom(stranger, check)
		}},
		{DroppedReplayed, func() {
			packet := bytes.Clone(a.audio(speech))
			a.send(packet)
			a.send(packet)
		}},
		{DroppedUnknownSSRC, func() { a.send(a.seal(wire.RTP{SSRC: b.answer.Sent[0].SSRC}, 1, speech)) }},
		{DroppedOversized, func() { a.send(a.audio(make([]byte, wire.MaxPacket))) }},
		{DroppedOversized, func() {
			conn := must(net.Dial("udp", a.offer.Candidates[0].String()))
			defer conn.Close()
			must(conn.Write(make([]byte, 9000)))
		}},
		{DroppedDTLS, func() { a.send([]byte{21, 254, 253}) }},
		{DroppedAddressInUse, func() { b.sendFrom(a.conn, b.check()) }},
	} {
		before := r.counted(c.want)
		r.until(c.want.String(), func() bool {
			a.speak()
			c.send()
			return r.counted(c.want) > before
		})
		r.hears(b, a)
		r.hears(a, b)
	}
	if got := stranger.Receive(r.inbox); len(got) > 0 {
		t.Error("a stranger got an answer")
	}
}

func TestMediaFollowsANewAddressButNotARecording(t *testing.T) {
	r := newRig(t, 1)
	a, b := r.pair(r.room(false))
	recording := [][]byte{b.check(), bytes.Clone(b.audio(speech))}
	recorder := r.socket()
	play := func(conn *udp.Conn, done func() bool) {
		r.until("the recording", func() bool {
			b.sendFrom(conn, recording[0])
			b.sendFrom(conn, recording[1])
			return done()
		})
	}
	play(b.conn, func() bool { return r.counted(DroppedReplayed) > 0 })
	r.hears(a, b)
	before := r.counted(DroppedReplayed)
	play(recorder, func() bool { return r.counted(DroppedReplayed) > before+5 })
	r.hears(b, a)
	for _, p := range recorder.Receive(r.inbox) {
		if transport.Classify(p.Data) != transport.STUN {
			t.Fatal("the recorder was sent media")
		}
	}

	b.conn = r.socket()
	replies := b.replies
	r.until("a reply", func() bool {
		b.send(b.check())
		return b.replies > replies
	})
	r.hears(a, b)
	r.hears(b, a)
	if got := r.counted(AddressChanges); got != 1 {
		t.Errorf("%d changes of address", got)
	}
}

func TestANewAddressIsProbedForAnAuthenticPacketAndUsedOnceItReplies(t *testing.T) {
	r := newRig(t, 1)
	a, b := r.pair(r.room(false))
	recording := bytes.Clone(b.audio(speech))
	r.until("the recording", func() bool {
		b.send(recording)
		return r.counted(DroppedReplayed) > 0
	})
	r.until("silence", func() bool { return b.session.Silence() > 2*strayAfter })
	b.conn = r.socket()
	r.until("the forgeries", func() bool {
		b.send(recording)
		b.send(append(b.audio(speech), 0))
		return r.counted(DroppedUnknownSender) > 10
	})
	if b.poll(); len(b.probeReplies) > 0 {
		t.Error("a recording or a forgery was probed")
	}
	r.until("a probe", func() bool {
		b.speak()
		b.poll()
		return len(b.probeReplies) > 0
	})
	if got := r.counted(AddressChanges); got != 0 {
		t.Error("the path moved without consent")
	}
	b.send(b.probeReplies[0])
	r.hears(a, b)
	r.hears(b, a)
}

func TestOnlyAFreshSignedReplyCountsAsContact(t *testing.T) {
	r := newRig(t, 1)
	_, b := r.pair(r.room(false))
	r.until("a probe", func() bool {
		b.session.Probe()
		b.poll()
		return len(b.probeReplies) > 0
	})
	replies := func() uint64 { contact, _ := b.session.Contact(); return contact.Replies }
	id, _ := transport.ReplyID(b.probeReplies[0])
	stranger, old := transport.NewCredentials(), id
	binary.BigEndian.PutUint32(old[len(probeKey{}):], uint32((udp.Now() - 2*replyWithin).Milliseconds()))
	b.send(transport.AnswerProbe(transport.Lite.NewProbe(b.session.ice, stranger, id), stranger))
	b.send(transport.AnswerProbe(transport.Lite.NewProbe(b.session.ice, b.answer.ICE, old), b.answer.ICE))
	r.until("both to be dropped", func() bool { return r.counted(DroppedUnauthenticated) == 2 })
	if replies() != 0 {
		t.Error("a forged or an old reply counted")
	}
	r.until("a reply", func() bool {
		b.session.Probe()
		b.poll()
		b.send(b.probeReplies[len(b.probeReplies)-1])
		return replies() > 0
	})
}

func TestPacketsThatWaitedThroughAPauseAreDropped(t *testing.T) {
	r := newRig(t, 1)
	a, b := r.pair(r.room(false))
	r.engine.shards[0].call(func() {
		for range 5 {
			a.speak()
		}
		time.Sleep(maxWait + 50*time.Millisecond)
		if r.engine.Overdue() < maxWait {
			t.Error("the stall does not show")
		}
	})
	r.until("the drops", func() bool { return r.counted(DroppedStale) >= 5 })
	r.engine.shards[0].call(func() {}) // the step that dropped them may still be publishing its counts, one by one
	if b.audioReceived != 0 || r.engine.Stats().Lateness.Sum < maxWait {
		t.Errorf("%d packets were forwarded; lateness %v", b.audioReceived, r.engine.Stats().Lateness)
	}
	r.hears(b, a)
}

func TestWrongCertificateFailsTheSession(t *testing.T) {
	r := newRig(t, 1)
	c := r.open(r.room(false), "c")
	c.answer.Fingerprint = must(transport.NewIdentity()).Fingerprint
	if err := c.negotiate(); err != nil {
		t.Fatal(err)
	}
	if event := c.attempt(); event.Kind != Failed || !errors.Is(event.Err, transport.ErrFingerprint) {
		t.Errorf("%+v", event)
	}
}

func TestSilentSessionsTimeOutAndLeaveNothingBehind(t *testing.T) {
	r := newRig(t, 1)
	room, s := r.room(false), r.engine.shards[0]
	a, b := r.pair(room)
	absent := r.open(room, "absent")
	s.call(func() {
		s.sweep(udp.Now() + time.Minute)
		if left := len(s.byAddr) + len(s.bySSRC) + len(s.byUfrag) + len(s.active) + len(room.open); left != 0 {
			t.Errorf("%d entries are left", left)
		}
	})
	for c, want := range map[*client]error{a: ErrConsentExpired, b: ErrConsentExpired, absent: ErrConnectTimeout} {
		if event := <-c.events; event.Kind != Failed || !errors.Is(event.Err, want) {
			t.Errorf("%+v, want %v", event, want)
		}
	}
}

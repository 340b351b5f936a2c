package transport

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type outcome struct {
	keys Keys
	err  error
}

// side is one end of a handshake in memory.
type side struct {
	identity  *Identity
	handshake atomic.Pointer[Handshake]
	done      chan outcome
	sent      atomic.Int64
	standby   bool
}

func newSide(t testing.TB) *side {
	identity, err := NewIdentity()
	if err != nil {
		t.Fatal(err)
	}
	return &side{identity: identity, done: make(chan outcome, 1)}
}

func (s *side) start(t testing.TB, relay bool, peer *side, expected Fingerprint, lose func() bool) {
	h := StartHandshake(HandshakeConfig{
		Identity: s.identity, Peer: expected, Relay: relay, Standby: s.standby, Workers: NewWorkers(1),
		Send: func(datagram []byte) {
			s.sent.Add(1)
			if h := peer.handshake.Load(); h != nil && !lose() {
				h.Receive(datagram)
			}
		},
		Done: func(keys Keys, err error) { s.done <- outcome{keys, err} },
	})
	s.handshake.Store(h)
	t.Cleanup(h.Close)
}

func never() bool { return false }

func TestHandshakeAgreesOnKeysThroughLoss(t *testing.T) {
	var pairs [][2]*side
	for seed := range uint64(20) {
		lossy := func(stream uint64) func() bool {
			random := rand.New(rand.NewPCG(seed, stream))
			return func() bool { return random.Float64() < 0.3 }
		}
		relay, client := newSide(t), newSide(t)
		client.start(t, false, relay, relay.identity.Fingerprint, lossy(0))
		relay.start(t, true, client, client.identity.Fingerprint, lossy(1))
		pairs = append(pairs, [2]*side{relay, client})
	}
	for _, pair := range pairs {
		relay, client := <-pair[0].done, <-pair[1].done
		if relay.err != nil || client.err != nil {
			t.Fatal(relay.err, client.err)
		}
		if relay.keys.Send != client.keys.Receive || relay.keys.Receive != client.keys.Send || relay.keys.Send == relay.keys.Receive {
			t.Error("the keys do not match")
		}
	}
}

func TestCopiesDoNotFeedOnEachOther(t *testing.T) {
	relay, client := newSide(t), newSide(t)
	start := time.Now()
	client.start(t, false, relay, relay.identity.Fingerprint, never)
	relay.start(t, true, client, client.identity.Fingerprint, never)
	<-client.done
	time.Sleep(3 * retransmitInterval)
	flights := 2 + int64(time.Since(start)/retransmitInterval)
	if r, c := relay.sent.Load(), client.sent.Load(); r+c > 3*relayCopies*flights {
		t.Errorf("the relay sent %d datagrams and the client %d", r, c)
	}
}

func TestWrongCertificateIsRefusedByEitherSide(t *testing.T) {
	for _, relayChecks := range []bool{true, false} {
		checker, other := newSide(t), newSide(t)
		other.start(t, !relayChecks, checker, checker.identity.Fingerprint, never)
		checker.start(t, relayChecks, other, newSide(t).identity.Fingerprint, never)
		if got := <-checker.done; !errors.Is(got.err, ErrFingerprint) {
			t.Errorf("relay checks %v: %v", relayChecks, got.err)
		}
	}
}

func TestStrayDatagramsDoNotEndAHandshake(t *testing.T) {
	relay, client := newSide(t), newSide(t)
	relay.start(t, true, client, client.identity.Fingerprint, never)
	for _, junk := range [][]byte{{22, 0}, {23, 254, 253, 0, 1, 0, 0, 0, 0, 0, 0, 0, 1, 9}, {47, 1, 2, 3}} {
		relay.handshake.Load().Receive(junk)
	}
	client.start(t, false, relay, relay.identity.Fingerprint, never)
	if got := <-relay.done; got.err != nil {
		t.Error(got.err)
	}
}

func TestClosedHandshakeReportsAnError(t *testing.T) {
	relay, absent := newSide(t), newSide(t)
	relay.start(t, true, absent, absent.identity.Fingerprint, never)
	relay.handshake.Load().Close()
	if got := <-relay.done; got.err == nil || !relay.handshake.Load().Ended() {
		t.Error("it succeeded or goes on")
	}
}

func TestAHandshakeClosedJustAsItFinishesEnds(t *testing.T) {
	for i := range 40 {
		synctest.Test(t, func(t *testing.T) { // it fails if a goroutine is left
			relay, client := newSide(t), newSide(t)
			var flights atomic.Int64
			client.start(t, false, relay, relay.identity.Fingerprint, func() bool {
				if flights.Add(1) > int64(i%4) {
					go relay.handshake.Load().Close()
				}
				return false
			})
			relay.start(t, true, client, client.identity.Fingerprint, func() bool { return relay.handshake.Load() == nil })
			<-relay.done
			relay.handshake.Load().Close()
			relay.handshake.Load().Receive([]byte{22, 0})
		})
	}
}

func TestAHandshakeClosedHalfWayLeavesNoGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // it fails if any is left
		relay, client := newSide(t), newSide(t)
		client.start(t, false, relay, relay.identity.Fingerprint, func() bool { return true })
		relay.start(t, true, client, client.identity.Fingerprint, never)
		synctest.Wait()
	})
}

// The DTLS parser is a library's, but a panic in it would end every call on the relay.
func FuzzHandshake(f *testing.F) {
	relay, client := newSide(f), newSide(f)
	f.Add(uint16(0), []byte{})
	f.Add(uint16(30), []byte{1, 2, 3})
	f.Fuzz(func(t *testing.T, at uint16, damage []byte) {
		var toRelay atomic.Pointer[Handshake]
		done := make(chan struct{})
		server := StartHandshake(HandshakeConfig{
			Workers:  NewWorkers(1),
			Identity: client.identity, Peer: relay.identity.Fingerprint, Done: func(Keys, error) {},
			Send: func(datagram []byte) {
				damaged := bytes.Clone(datagram)
				copy(damaged[int(at)%len(damaged):], damage)
				if h := toRelay.Load(); h != nil {
					h.Receive(damage)
					h.Receive(damaged)
				}
			},
		})
		defer server.Close()
		h := StartHandshake(HandshakeConfig{
			Workers:  NewWorkers(1),
			Identity: relay.identity, Peer: client.identity.Fingerprint, Relay: true,
			Send: func(datagram []byte) { server.Receive(datagram) },
			Done: func(Keys, error) { close(done) },
		})
		toRelay.Store(h)
		time.AfterFunc(10*time.Millisecond, h.Close)
		select {
		case <-done:
		case <-time.After(HandshakeTimeout):
			t.Error("the handshake hangs")
		}
	})
}

func TestACleanHandshakeTakesFewDatagrams(t *testing.T) {
	for standby, copies := range map[bool]int64{false: relayCopies, true: 1} {
		synctest.Test(t, func(t *testing.T) {
			relay, client := newSide(t), newSide(t)
			relay.standby = standby
			client.start(t, false, relay, relay.identity.Fingerprint, never)
			relay.start(t, true, client, client.identity.Fingerprint, func() bool { time.Sleep(time.Microsecond); return relay.handshake.Load() == nil })
			time.Sleep(time.Second)
			if r, c := relay.sent.Load(), client.sent.Load(); (<-relay.done).err != nil || r > 2*copies || c > 2 {
				t.Errorf("for a standby %v: the relay sent %d datagrams and the client %d", standby, r, c)
			}
		})
	}
}

func TestAStandbyRepeatsItselfWithCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay, absent := newSide(t), newSide(t)
		relay.standby = true
		relay.start(t, true, absent, absent.identity.Fingerprint, never)
		if time.Sleep(retransmitInterval * 3 / 2); relay.sent.Load() != 1+relayCopies {
			t.Errorf("it sent %d datagrams", relay.sent.Load())
		}
	})
}

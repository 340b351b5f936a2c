package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/transport"
)

// maxHandshakes bounds a shard's unfinished handshakes, of about 60 KB each.
// Further sessions wait their turn.
const maxHandshakes = 256

// A check may have a forged source. So after two seconds of repeats, a ClientHello goes only in reply to another check.
const freeClientHellos, clientHellosPerCheck = 60, 3

// weigh counts a prepared session in its room from now on.
func (s *Session) weigh() {
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	if s.weightless {
		s.weightless = false
		s.room.reweigh()
	}
}

// connect follows each signed check, and the answer. It starts DTLS once both its conditions hold.
func (s *Session) connect() {
	s.clientHellos = min(s.clientHellos, freeClientHellos-clientHellosPerCheck)
	s.establish()
	if s.phase == checking && (s.answer != nil || s.config.Early) && s.path.Current().IsValid() {
		s.phase = handshaking
		if s.room.media != nil {
			s.awaitHandshake()
		} else {
			s.inLine = true
			// The line has a lock, for which a shard must not wait.
			go s.shard.engine.standbys.enqueue(waiter{begin: func() { s.shard.commands.Defer(s.leaveLine) }})
		}
	}
}

// leaveLine is called when a standby's turn comes, and at a takeover, since people are then waiting.
func (s *Session) leaveLine() {
	if s.inLine {
		s.inLine = false
		s.awaitHandshake()
	}
}

func (s *Session) awaitHandshake() {
	s.shard.awaitsHandshake = append(s.shard.awaitsHandshake, s)
	s.shard.startHandshakes()
}

func (s *shard) startHandshakes() {
	for len(s.awaitsHandshake) > 0 && s.handshakes < maxHandshakes {
		next := max(0, slices.IndexFunc(s.awaitsHandshake, func(s *Session) bool { return s.room.media != nil })) // standbys go last
		session := s.awaitsHandshake[next]
		s.awaitsHandshake = slices.Delete(s.awaitsHandshake, next, next+1)
		if session.phase == handshaking {
			s.handshakes++
			session.startHandshake()
		}
	}
}

func (s *Session) startHandshake() {
	commands, answer := &s.shard.commands, cmp.Or(s.answer, &transport.Answer{Channel: true})
	post := commands.Post
	if s.room.media == nil { // nobody waits for a standby
		post = commands.Defer
	}
	s.handshake = transport.StartHandshake(transport.HandshakeConfig{
		Identity: s.shard.engine.identity,
		Peer:     answer.Fingerprint,
		Relay:    true,
		Standby:  s.room.media == nil,
		Channel:  answer.Channel,
		AllowsCM: s.config.AllowsCM,
		Workers:  s.shard.engine.workers,
		Send:     func(datagram []byte) { post(func() { s.sendFlight(datagram) }) },
		Done:     func(keys transport.Keys, err error) { commands.Defer(func() { s.handshakeDone(keys, err) }) },
	})
}

func (s *Session) sendFlight(datagram []byte) {
	if s.shard.engine.rationed.Load() && !s.ration.allowsFlight(udp.Now(), datagram) {
		s.shard.count(SendsRationed)
		return
	}
	if transport.IsClientHello(datagram) {
		if s.clientHellos++; s.clientHellos > freeClientHellos {
			return
		}
	}
	s.send(datagram)
}

func (s *Session) handshakeDone(keys transport.Keys, err error) {
	s.shard.handshakes--
	s.shard.startHandshakes()
	switch {
	case s.phase == closed:
	case err != nil:
		s.shard.count(HandshakesFailed)
		s.fail(err)
	default:
		s.shard.count(HandshakesCompleted)
		s.phase, s.keys = secured, keys
		s.path.Secure()
		if s.leg == nil {
			s.shard.connectedAt.Store(int64(udp.Now()))
		}
		s.openChannel()
		s.establish()
	}
}

// establish starts a session that has both its keys and its answer, if they are of one client.
func (s *Session) establish() {
	if s.phase != secured || s.answer == nil {
		return
	}
	if !s.keys.Verified() {
		if err := s.keys.Verify(s.answer.Fingerprint); err != nil {
			s.shard.count(HandshakesFailed)
			s.fail(err)
			return
		}
	}
	s.phase = connected
	s.listen()
	s.emit(Event{Kind: Connected})
	s.releaseValues()
	s.join()
}

func (s *Session) freeHandshake() {
	if s.handshake != nil {
		s.handshake.Close()
		s.handshake = nil
	}
}

// HandshakesStalled is how long handshakes have waited with none beginning.
func (e *Engine) HandshakesStalled() time.Duration { return e.workers.Stalled() }

// Crowded reports whether joins are waiting for the processors, or have next to none.
func (e *Engine) Crowded() bool { return e.workers.Stalled() > 0 || e.spare() < e.cores/8 }

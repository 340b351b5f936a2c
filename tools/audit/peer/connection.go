package peer

import (
	"context"
	"time"
)

// connection is a warm client's PeerConnection with one relay. It outlives sockets.
type connection struct {
	id, relay  string
	media      *media
	publishing bool
	stop       context.CancelFunc
	since      time.Time // When the client began to publish on it.
}

// connectionWith returns the connection of this id, which takes the place of any other with that relay.
func (c *warm) connectionWith(relay, id string) *connection {
	if held := c.connections[relay]; held != nil && held.id == id {
		return held
	}
	c.disconnect(relay, "has another id")
	created, err := c.connect(relay)
	if err != nil {
		c.Recorder.Mishap("%v cannot make a connection: %v", c.Person, err)
		return nil
	}
	c.trace("connect", relay+" "+id)
	c.connections[relay], c.reopenAt[relay] = &connection{id: id, relay: relay, media: created, stop: func() {}}, time.Now().Add(reopenAfter)
	return c.connections[relay]
}

// disconnect ends a connection. If it was with a standby, a new one is asked for at once.
func (c *warm) disconnect(relay, why string) {
	held := c.connections[relay]
	if held == nil {
		return
	}
	c.trace("disconnect: "+why, relay)
	_ = held.media.tap.Close() // "switched" must be true when it is said.
	held.stop()
	go held.media.close()
	delete(c.connections, relay)
	c.closed[held.id] = true
	c.reopenAt[relay] = time.Now()
}

func (c *warm) closeConnections() {
	for relay := range c.connections {
		c.disconnect(relay, "left")
	}
}

func (c *warm) answer(s *session, offer message) {
	reply := message{Type: "answer", ID: offer.ID}
	if offer.SDP != "" {
		held := c.connections[s.relay]
		if held == nil || held.id != s.connection {
			c.hangUp(s.url, "its connection is gone")
			return
		}
		reply.SDP = c.negotiateOn(held, offer)
	}
	for _, entry := range offer.Standbys {
		if !c.route.names(entry.Relay) {
			continue
		}
		if c.closed[entry.Connection] {
			c.reopenAt[entry.Relay] = time.Now()
			continue
		}
		if sdp := c.negotiateOn(c.connectionWith(entry.Relay, entry.Connection), entry); sdp != "" {
			reply.Standbys = append(reply.Standbys, message{Relay: entry.Relay, SDP: sdp})
		}
	}
	s.send(reply)
}

// negotiateOn returns the answer, or nothing if there is none.
func (c *warm) negotiateOn(held *connection, offer message) string {
	if held == nil {
		return ""
	}
	c.trace("offer", []any{held.relay, len(offer.offered()), "streams"})
	sdp, err := held.media.answer(offer)
	if err == nil {
		return sdp
	}
	if !held.media.failed.Load() {
		c.Recorder.Mishap("%v: stock pion cannot use the offer of %s: %v", c.Person, held.relay, err)
	}
	return ""
}

func (c *warm) publish(held *connection) {
	if held.publishing {
		return
	}
	c.trace("publish", held.relay)
	ctx, stop := context.WithCancel(context.Background())
	held.publishing, held.since, held.stop = true, time.Now(), stop
	held.media.publish(ctx)
}

// silence is how long the owner has sent nothing. Its time as a standby does not count.
func (c *warm) silence(held *connection) time.Duration {
	if !held.publishing {
		return 0
	}
	return min(time.Since(held.since), c.Recorder.Now()-time.Duration(held.media.tap.lastHeard.Load()))
}

package shard

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/channel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media"
	rates "github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// A channel takes one part in channelShare of what audio leaves. A standby cannot see the audio, and there are two.
	channelShare, standbyShare = 2, 4
	// The least rate keeps signalling alive on a link that audio fills. The most is for one that has shown no limit.
	leastChannelRate, mostChannelRate = 16 * unit.Kbps, 1000 * unit.Kbps
	// sparingUnder is the rate that a full datagram every 40 ms takes.
	sparingUnder = 240 * unit.Kbps
	// channelBurst lets a route, a welcome and a roster leave together at any rate.
	channelBurst = 1500
	// channelIntake is the datagrams and values that a client may send in a second. It repeats what is dropped.
	channelIntake = 1000
	// maxEarlyValues is how many may wait for the handshake.
	maxEarlyValues = 32
	// lastCopies of a session's last datagram are all lost once in 300 times, at a random loss of 15%.
	lastCopies = 3
)

// controlChannel is a session's channel, with its limits.
type controlChannel struct {
	*channel.Channel
	busy          bool // it is among the shard's busyChannels
	final         bool // see MarkFinal
	allowance     rates.Allowance
	gatherUntil   time.Duration // lessons' messages wait until then
	rationedUntil time.Duration // signalling waits until then
	intake        int
	intakeFrom    time.Duration
}

// earlyValue waits for its session to connect.
type earlyValue struct {
	lane  channel.Lane
	value []byte
}

// SendValue queues a value on the control channel, also before the session is connected. It keeps the slice, and does not wait.
// The value is lost if the connection has no channel, if that is full, or if it ends first.
func (s *Session) SendValue(lane channel.Lane, value []byte) {
	s.shard.commands.Defer(func() { s.queueValue(lane, value) })
}

// HasChannel reports whether the connection has a control channel that has not ended. It is settled before Connected.
func (s *Session) HasChannel() bool { return s.hasChannel.Load() }

// The methods below run on the shard's thread.

// mayUse keeps the application's messages from a peer that has yet to prove to be the member.
func (s *Session) mayUse(lane channel.Lane) bool {
	return s.phase >= connected || s.phase == secured && lane == channel.Control
}

func (s *Session) queueValue(lane channel.Lane, value []byte) {
	switch {
	case !s.mayUse(lane) && len(s.earlyValues) < maxEarlyValues:
		s.earlyValues = append(s.earlyValues, earlyValue{lane, value})
	case s.mayUse(lane) && (s.channel == nil || s.channel.Err() != nil):
	case !s.mayUse(lane) || s.channel.Send(lane, value) != nil:
		s.shard.count(SendsChannelRefused)
		if lane == channel.Messages { // they have no other carrier, and a later receipt would hide the gap
			s.fail(channel.ErrBacklog)
		}
	default:
		s.wakeChannel()
	}
}

func (s *Session) openChannel() {
	if s.keys.Traffic != nil {
		s.shard.count(ChannelsOpened)
		s.hasChannel.Store(true)
		s.channel = &controlChannel{Channel: channel.New(*s.keys.Traffic, true)}
		s.wakeChannel()
	}
	s.releaseValues()
}

// releaseValues follows each change of mayUse.
func (s *Session) releaseValues() {
	outgoing, incoming := s.earlyValues, s.heldValues
	s.earlyValues, s.heldValues = nil, nil
	for _, early := range outgoing {
		s.queueValue(early.lane, early.value)
	}
	for _, early := range incoming {
		s.deliverValue(early.lane, early.value)
	}
}

func (s *Session) wakeChannel() {
	if s.shard.channelsDue = 0; !s.channel.busy {
		s.channel.busy, s.shard.busyChannels = true, append(s.shard.busyChannels, s)
	}
}

// receiveOnChannel takes a DTLS datagram, of which a lingering handshake may have had a copy.
func (s *Session) receiveOnChannel(p *udp.Packet, copied bool) {
	c := s.channel
	if p.Arrival-c.intakeFrom >= time.Second {
		c.intake, c.intakeFrom = 0, p.Arrival
	}
	if c.intake++; c.intake > channelIntake || c.Err() != nil {
		s.shard.count(DroppedChannel)
		return
	}
	switch c.Receive(p.Data, s.deliverValue) {
	case channel.Handshake:
		if !copied {
			s.shard.count(DroppedDTLS)
		}
	case channel.Malformed:
		s.shard.count(DroppedMalformed)
	case channel.Unauthentic:
		s.shard.count(DroppedUnauthenticated)
	case channel.Replayed:
		s.shard.count(DroppedReplayed)
	case channel.None, channel.Ended:
	}
	s.wakeChannel()
}

func (s *Session) deliverValue(lane channel.Lane, value []byte) {
	s.channel.intake++
	s.freeHandshake() // the client has finished too
	switch kept := bytes.Clone(value); {
	case !s.mayUse(lane) && len(s.heldValues) < maxEarlyValues:
		s.heldValues = append(s.heldValues, earlyValue{lane, kept})
	case !s.mayUse(lane):
		s.shard.count(DroppedChannel)
	case s.config.OnValue != nil:
		s.room.events.Post(func() { s.config.OnValue(lane, kept) })
	}
}

// pollChannels follows the tick, so a channel's datagrams leave behind that tick's audio.
func (s *shard) pollChannels(now time.Duration) {
	if now < s.channelsDue {
		return
	}
	s.channelsDue = unit.Never
	s.busyChannels = slices.DeleteFunc(s.busyChannels, func(session *Session) bool {
		if session.channel == nil {
			return true
		}
		due := session.pollChannel(now)
		s.channelsDue, session.channel.busy = min(s.channelsDue, due), due != unit.Never
		return due == unit.Never
	})
}

// pollChannel sends what its allowance covers, signalling before the application's messages. It returns when more is due.
func (s *Session) pollChannel(now time.Duration) (due time.Duration) {
	c := s.channel
	rate := s.channelRate(now)
	c.SetSparing(s.peer == nil || rate < sparingUnder) // nothing that a standby says is urgent
	rationed := s.shard.engine.rationed.Load()
	c.SetOverTCP(s.leg != nil || rationed) // a full queue too delays far more than it loses
	c.allowance.Refill(now, rate.BytesIn(time.Second), channelBurst)
	for _, lane := range [...]channel.Lane{channel.Control, channel.Messages} {
		for c.allowance.Open() && c.due(lane) <= now {
			datagram := c.Poll(now, lane, s.shard.outbox.Buffer())
			if lane == channel.Messages {
				c.gatherUntil = now + c.GatherFor(now)
			} else if rationed && c.Due(lane) > now {
				c.rationedUntil = now + rationedEvery
			}
			s.sendOnChannel(datagram)
		}
	}
	if err := c.Err(); err != nil && s.hasChannel.Swap(false) && !errors.Is(err, channel.ErrClosed) {
		s.shard.count(ChannelsBroken)
	}
	return max(now+media.TickInterval/2, min(c.due(channel.Control), c.due(channel.Messages)))
}

// sendLastValues gives the signalling that is unconfirmed one datagram, since it may say why the session ends.
// No receipt can come any more, so that datagram is repeated at once.
func (s *Session) sendLastValues() {
	if s.channel == nil || s.channel.Err() != nil {
		return
	}
	s.channel.Hurry(channel.Control)
	if now := udp.Now(); s.channel.Due(channel.Control) <= now {
		last := bytes.Clone(s.channel.Poll(now, channel.Control, s.shard.outbox.Buffer()))
		for range lastCopies {
			s.sendOnChannel(append(s.shard.outbox.Buffer(), last...))
		}
		if s.channel.final && s.leg == nil && len(last) > 0 {
			s.shard.farewells.add(now, s.path.Current(), last)
		}
	}
}

func (s *Session) sendOnChannel(datagram []byte) {
	if len(datagram) == 0 {
		return
	}
	s.channel.allowance.Charge(float64(len(datagram) + wire.IPOverhead))
	if s.peer != nil {
		s.peer.SentBeside(len(datagram))
	}
	s.send(datagram)
}

// channelRate is a share of what the audio leaves of the link. A standby goes by the owner's estimate.
func (s *Session) channelRate(now time.Duration) unit.Rate {
	spare, limited := unit.Rate(s.downlink.Bps)/standbyShare, s.downlink.Bps > 0
	if s.peer != nil {
		spare, limited = s.peer.RateBesideAudio(now)
	}
	if !limited {
		return mostChannelRate
	}
	return min(max(spare/channelShare, leastChannelRate), mostChannelRate)
}

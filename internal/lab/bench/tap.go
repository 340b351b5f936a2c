package bench

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/srtp"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/check"
	"github.com/brightbay/brightrelay/internal/transport"
)

// maxEarly is more than a relay sends to someone who has yet to report any arrival.
const maxEarly = 1 << 14

// tap sits at the relay's end of a leg, and shows the checker each RTP packet.
type tap struct {
	person *person
	relay  netip.Addr
	keys   *transport.Keys // once the client has them
	opened []byte
	down   *srtp.Receiver
	// The relay has its keys first. What it sends meanwhile still earns, so it waits here.
	early []udp.Packet

	lastHeard time.Duration
	starts    []streamStart
	// A leg may serve several epochs, and each stream must start with a keyframe in each.
	announced  uint64            // one more than the last epoch
	pastStarts int               // so many of starts are of earlier ones
	check      transport.CheckID // the last one sent
	checkSent  time.Duration
}

func (t *tap) secured() bool {
	if t.down != nil {
		return true
	}
	if t.keys == nil {
		return false
	}
	t.down = srtp.NewReceiver(t.keys.Receive)
	t.down.TryNextRollover = true
	for _, packet := range t.early {
		t.take(packet.Arrival, packet.Data)
	}
	t.early = nil
	return true
}

// open decrypts any SSRC, and a repeated packet too.
func (t *tap) open(datagram []byte) ([]byte, bool) {
	plain, err := t.down.OpenRTP(t.opened, datagram)
	if errors.Is(err, srtp.ErrUnknownSSRC) {
		t.down.Expect(binary.BigEndian.Uint32(datagram[8:]))
		plain, err = t.down.OpenRTP(t.opened, datagram)
	}
	return plain, err == nil || errors.Is(err, srtp.ErrReplayed)
}

func checkID(datagram []byte) (id transport.CheckID) {
	const offset = 8 // in a STUN header
	copy(id[:], datagram[min(offset, len(datagram)):])
	return id
}

func (t *tap) toRelay(at time.Duration, datagram []byte, holds published) {
	kind := transport.Classify(datagram)
	if kind == transport.STUN {
		t.check, t.checkSent = checkID(datagram), at
	}
	if kind != transport.RTP {
		return
	}
	t.person.presence.spoke.add(at)
	l := t.person.lesson
	if r := l.worker.run; !r.witnessed() {
		t.person.checked.DigestArrived(at+r.options.Attach.transit(), holds.Digest)
	} else if number, ok := t.person.checked.DigestArrived(at, holds.Digest); ok {
		l.appeals.arrived(at, number, datagram, holds.startsKeyframe)
	}
}

// fromRelay returns what the datagram holds, if that is RTP which the tap can read. It is valid until the next call on any tap.
func (t *tap) fromRelay(at time.Duration, datagram []byte) (plain []byte) {
	kind := transport.Classify(datagram)
	if kind == transport.RTP || kind == transport.RTCP {
		t.lastHeard = at
		t.person.presence.heard.add(at)
	}
	switch {
	case kind == transport.STUN && checkID(datagram) == t.check:
		t.person.lesson.worker.roundTrips.add(max(0, at-t.checkSent))
	case kind != transport.RTP && kind != transport.RTCP:
	case t.secured():
		return t.take(at, datagram)
	case len(t.early) < maxEarly:
		t.early = append(t.early, udp.Packet{Data: bytes.Clone(datagram), Arrival: at})
	}
	return nil
}

func (t *tap) take(at time.Duration, datagram []byte) []byte {
	if !srtp.IsRTCP(datagram) {
		return t.inspect(at, datagram)
	}
	plain, _ := t.down.OpenRTCP(t.opened, datagram)
	if epoch, ok := wire.AnnouncedEpoch(plain); ok && epoch+1 != t.announced {
		t.announced, t.pastStarts = epoch+1, len(t.starts)
	}
	return nil
}

func (t *tap) inspect(at time.Duration, datagram []byte) []byte {
	p := t.person
	plain, ok := t.open(datagram)
	if !ok {
		p.lesson.promises.Identical.Checked++
		p.lesson.promises.Identical.Violate("%s, at %v: a packet does not decrypt", p, at)
		return nil
	}
	p.lesson.appeals.inspecting = inspected{t.relay, datagram}
	kind := p.checked.Sent(at, plain, len(datagram))
	if kind != check.Probe {
		p.lastMedia = max(p.lastMedia, at)
		if p.lesson.worker.run.witnessed() {
			p.removal.sent(t.relay, at, datagram)
		}
	}
	if kind == check.FirstSend {
		t.noteStart(plain)
	}
	return plain
}

// noteStart follows where each video stream begins on this leg.
func (t *tap) noteStart(plain []byte) {
	h, ok := wire.ParseRTP(plain)
	if !ok || h.PayloadType != codec.VP8.PayloadType {
		return
	}
	i := t.pastStarts + slices.IndexFunc(t.starts[t.pastStarts:], func(s streamStart) bool { return s.ssrc == h.SSRC })
	if i < t.pastStarts {
		i, t.starts = len(t.starts), append(t.starts, streamStart{ssrc: h.SSRC})
	}
	if l := t.person.lesson; t.starts[i].add(h.Seq, h.Payload(plain)) && l.worker.run.witnessed() {
		t.starts[i].appeal = l.appeals.lodgeStart(check.Number{SSRC: h.SSRC, Seq: h.Seq})
	}
}

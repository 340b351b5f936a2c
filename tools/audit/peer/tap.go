package peer

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/srtp/v3"
	"github.com/pion/transport/v5/packetio"
	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/tools/audit/capture"
	"github.com/brightbay/brightrelay/tools/audit/link"
	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	maxDatagram  = 2048
	socketBuffer = 4 << 20
)

// tap is the socket that pion is given. It records every RTP packet at the
// relay's end of the link, so it also sees what the link then loses.
type tap struct {
	net.PacketConn
	socket   *net.UDPConn
	link     *link.Link
	recorder *record.Recorder
	keys     keyring
	inbox    *packetio.Buffer
	arrivals arrivals

	relay     atomic.Pointer[net.UDPAddr]
	lastHeard atomic.Int64 // A record.Time: any packet that crossed the link.
	gotMedia  atomic.Bool  // SRTP or SRTCP has crossed it.
	playing   atomic.Bool

	mu            sync.Mutex
	log           record.Session
	codecs        codecs
	ours, theirs  *srtp.Context
	nextTransport uint16
	numbered      bool
	// offered has the SSRCs that an offer has named. early keeps RTX of others, by its place in the log, until one does.
	offered map[uint32]bool
	early   map[int][]byte
	// inStep has the SSRCs of which pion has been given a packet that it can decrypt.
	inStep map[uint32]bool
	// shared has the SSRCs of screens' sounds, our own too.
	shared map[uint32]bool
}

func newTap(local netip.Addr, access *link.Link, recorder *record.Recorder, log record.Session) (*tap, error) {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(local, 0)))
	if err != nil {
		return nil, err
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		var optionErr error
		err = raw.Control(func(fd uintptr) {
			optionErr = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1)
		})
		err = errors.Join(err, optionErr, socket.SetReadBuffer(socketBuffer))
	}
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	t := &tap{
		PacketConn: socket, socket: socket, link: access, recorder: recorder, log: log,
		inbox: packetio.NewBuffer(), codecs: codecs{repairs: map[uint32]uint32{}},
		offered: map[uint32]bool{}, early: map[int][]byte{}, inStep: map[uint32]bool{}, shared: map[uint32]bool{},
	}
	go t.receive()
	return t, nil
}

// isDTLS goes by the first byte (RFC 7983).
func isDTLS(b []byte) bool { return len(b) > 0 && b[0] >= 20 && b[0] <= 63 }

func (t *tap) receive() {
	buffer, control := make([]byte, maxDatagram), make([]byte, unix.CmsgSpace(16))
	for {
		size, _, _, from, err := t.socket.ReadMsgUDPAddrPort(buffer, control)
		if err != nil {
			return
		}
		datagram := slices.Clone(buffer[:size])
		at := t.recorder.At(capture.Stamp(control))
		number, numbered := t.note(datagram, false, record.Span{To: at})
		t.link.Down.Carry(link.Path{Relay: from.Addr()}, size, func(lost bool, delay time.Duration) {
			if lost {
				return
			}
			offered := !record.IsRTP(datagram) || t.wasOffered(datagram)
			if numbered && (!offered || t.opensBehindLink(datagram)) {
				t.arrivals.add(ssrcOf(datagram), number, at+delay)
			}
			t.lastHeard.Store(int64(t.recorder.Now()))
			if record.IsSecure(datagram) {
				t.gotMedia.Store(true)
			}
			if offered {
				_, _ = t.inbox.Write(datagram, nil) // A closed session reads nothing more.
			}
		})
	}
}

func ssrcOf(packet []byte) uint32 { return binary.BigEndian.Uint32(packet[8:]) }

// wasOffered keeps from pion what it would play under a guessed m-line, since a page could not say whose it is.
func (t *tap) wasOffered(packet []byte) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.offered[ssrcOf(packet)]
}

// opensBehindLink reports whether pion can decrypt a packet that has crossed the link. A receiver reports no other. It may lack
// a rollover count that the tap has, if the link took all of a stream's packets before their numbers wrapped.
func (t *tap) opensBehindLink(packet []byte) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if ssrc := ssrcOf(packet); !t.inStep[ssrc] {
		fresh, err := t.keys.context(false)
		if err == nil {
			_, err = fresh.DecryptRTP(nil, packet, nil)
		}
		t.inStep[ssrc] = err == nil
	}
	return t.inStep[ssrcOf(packet)]
}

// learn takes the streams of an offer, and describes the RTX that came ahead of it. The caller holds the lock.
func (t *tap) learn(streams []ssrcs) {
	for _, stream := range streams {
		t.codecs.repairs[stream.RTX] = stream.Video
		t.offered[stream.Audio], t.offered[stream.Video], t.offered[stream.RTX] = true, true, true
		t.shared[stream.Video] = stream.shared
	}
	for place, plain := range t.early {
		if t.offered[ssrcOf(plain)] {
			was, packet := t.log.Received[place], t.codecs.describe(plain)
			packet.At, packet.Size, packet.Wire, packet.Unseen = was.At, was.Size, was.Wire, was.Unseen
			t.log.Received[place] = packet
			delete(t.early, place)
		}
	}
}

// ReadFrom gives pion what crossed the link. A relay offers a session one address.
func (t *tap) ReadFrom(b []byte) (int, net.Addr, error) {
	size, _, err := t.inbox.Read(b, nil)
	return size, t.relay.Load(), err
}

// WriteTo puts pion's packet on the link.
func (t *tap) WriteTo(b []byte, to net.Addr) (int, error) {
	relay := to.(*net.UDPAddr)
	t.relay.Store(relay)
	datagram := slices.Clone(b)
	if isDTLS(datagram) {
		t.keys.watch(datagram, true)
	}
	t.link.Up.Carry(link.Path{Relay: relay.AddrPort().Addr().Unmap()}, len(b), func(lost bool, _ time.Duration) {
		call := record.Span{From: t.recorder.Now()}
		if !lost {
			if _, err := t.socket.WriteToUDP(datagram, relay); err == nil {
				call.To = t.recorder.Now()
			}
		}
		t.note(datagram, true, call)
	})
	return len(b), nil
}

// Close ends the session's traffic at once.
func (t *tap) Close() error { return errors.Join(t.socket.Close(), t.inbox.Close()) }

// note records a datagram, and gives its transport-wide number if it has one.
func (t *tap) note(datagram []byte, ours bool, when record.Span) (number uint16, numbered bool) {
	if isDTLS(datagram) && !ours {
		t.keys.watch(datagram, false)
	}
	if !record.IsRTP(datagram) {
		return 0, false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	packet, number := t.open(datagram, ours)
	packet.Began, packet.At, packet.Size, packet.Wire = when.From, when.To, uint16(len(datagram)), record.Wire(datagram)
	if ours {
		packet.Shared = t.shared[packet.SSRC]
		t.log.Sent = append(t.log.Sent, packet)
	} else {
		t.log.Received = append(t.log.Received, packet)
	}
	return number, !ours && packet.Kind != record.Garbled
}

func (t *tap) open(datagram []byte, ours bool) (_ record.Packet, number uint16) {
	garbled := record.Packet{Kind: record.Garbled}
	context := &t.theirs
	if ours {
		context = &t.ours
	}
	var err error
	if *context == nil {
		if *context, err = t.keys.context(ours); err != nil {
			return garbled, 0
		}
	}
	var buffer [maxDatagram]byte
	plain, err := (*context).DecryptRTP(buffer[:0], datagram, nil)
	if err != nil {
		return garbled, 0
	}
	if ours {
		return t.codecs.describe(plain), 0
	}
	plain, number, ok := removeTransportNumber(plain)
	if !ok {
		return garbled, 0
	}
	var packet record.Packet
	if codec := plain[1] &^ markerBit; codec == t.codecs.opus || codec == t.codecs.vp8 || t.offered[ssrcOf(plain)] {
		packet = t.codecs.describe(plain)
	} else {
		t.early[len(t.log.Received)] = slices.Clone(plain)
		packet = t.codecs.describeUnnamed(plain)
	}
	if !t.numbered {
		t.numbered, t.nextTransport = true, number
	}
	if skipped := int16(number - t.nextTransport); skipped >= 0 {
		packet.Unseen, t.nextTransport = uint16(skipped), number+1
	}
	return packet, number
}

func (t *tap) edit(change func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change()
}

// voices counts those whose sound has been played within the last second.
func (t *tap) voices() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	heard, since := map[uint32]bool{}, t.recorder.Now()-time.Second
	for _, play := range slices.Backward(t.log.Played) {
		if play.At < since {
			break
		}
		if play.Kind == record.Audio {
			heard[play.SSRC] = true
		}
	}
	return len(heard)
}

func (t *tap) played(ssrc uint32, kind record.Kind) {
	t.playing.Store(true)
	t.edit(func() {
		if t.shared[ssrc] {
			kind = record.ScreenAudio
		}
		t.log.Played = append(t.log.Played, record.Play{At: t.recorder.Now(), SSRC: ssrc, Kind: kind})
	})
}

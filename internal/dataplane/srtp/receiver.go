package srtp

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

// Why a packet was not accepted.
var (
	ErrMalformed       = errors.New("srtp: malformed packet")
	ErrUnknownSSRC     = errors.New("srtp: SSRC was not signalled")
	ErrUnauthenticated = errors.New("srtp: authentication failed")
	// ErrReplayed comes with the packet, which is authentic but seen or too old.
	ErrReplayed = errors.New("srtp: packet was replayed")
	// ErrRestarted shows that the sender's numbering has restarted, or jumped further than can be followed.
	ErrRestarted = errors.New("srtp: numbering has restarted")
)

// maxRTCPSources bounds the replay state for RTCP, whose senders are not
// signalled. Some clients use a new SSRC for each stream that they report on.
const maxRTCPSources = 64

// maxForgotten is far more streams than come and go in a lesson.
const maxForgotten = 4096

// Receiver checks and decrypts one direction of a connection.
type Receiver struct {
	// TryNextRollover accepts a stream whose first packets were lost across the
	// sequence number's wrap. Browsers do not, so a client that stands for one leaves it
	// off, and a relay sets it: journal/srtp-rollover.md.
	TryNextRollover bool
	// NoticeRestarts turns on ErrRestarted. It costs 2 KB for each stream that sends.
	NoticeRestarts bool

	newest      bool
	rtp         sessionKey
	streams     []source
	rtcp        sessionKey
	dormant     []source // streams that are not expected now
	rtcpSources []source
	forgotten   map[uint32]uint64 // the highest index of each sender that has lost its place there
	rtcpClock   uint64
	associated  rtcpAssociated

	fewStreams [3]source // the memory of streams, for one video and one sound
	rtpCipher  cipherMemory
}

type source struct {
	ssrc uint32
	// returning marks one that took another's place: it may itself have been forgotten before.
	returning bool
	lastUsed  uint64
	marks     *marks // nil unless restarts are noticed, and the stream has begun
	window
}

// NewReceiver returns a Receiver that expects no RTP stream yet.
func NewReceiver(key MasterKey) *Receiver { return new(Receiver).Init(key) }

// Init is NewReceiver in place. The Receiver must not be copied afterwards.
func (r *Receiver) Init(key MasterKey) *Receiver {
	*r = Receiver{rtcp: key.derive(labelRTCP)}
	r.rtp, r.streams = key.derive(labelRTP).keptIn(&r.rtpCipher), r.fewStreams[:0]
	return r
}

// Expect admits RTP packets with this SSRC. Repeating it does nothing.
func (r *Receiver) Expect(ssrc uint32) {
	if find(r.streams, ssrc) == nil && !move(&r.dormant, &r.streams, ssrc) {
		r.streams = append(r.streams, source{ssrc: ssrc})
	}
}

// Forget undoes Expect. The stream's index is kept: one that returns goes on from it, since
// it could not start again under the same key.
func (r *Receiver) Forget(ssrc uint32) { move(&r.streams, &r.dormant, ssrc) }

func move(from, to *[]source, ssrc uint32) bool {
	i := slices.IndexFunc(*from, func(s source) bool { return s.ssrc == ssrc })
	if i >= 0 {
		*to = append(*to, (*from)[i])
		*from = slices.Delete(*from, i, i+1)
	}
	return i >= 0
}

// Newest reports whether the last packet accepted was ahead of all others of its
// SSRC, which no recording of an earlier packet can be.
func (r *Receiver) Newest() bool { return r.newest }

func find(sources []source, ssrc uint32) *source {
	for i := range sources {
		if sources[i].ssrc == ssrc {
			return &sources[i]
		}
	}
	return nil
}

// OpenRTP decrypts a packet into buffer's memory, which must not overlap it.
func (r *Receiver) OpenRTP(buffer, packet []byte) ([]byte, error) {
	size, ok := wire.RTPHeaderSize(packet)
	if !ok || len(packet) < size+wire.CMTagSize {
		return nil, ErrMalformed
	}
	stream := find(r.streams, binary.BigEndian.Uint32(packet[8:]))
	if stream == nil {
		return nil, ErrUnknownSSRC
	}
	header, sealed := packet[:size], packet[size:]
	buffer = append(buffer[:0], header...)
	index := stream.nearestIndex(binary.BigEndian.Uint16(packet[2:]))
	plain, err := r.rtp.aead.Open(buffer, r.rtp.nonceFor(stream.ssrc, index), sealed, header)
	if err != nil && !stream.started && r.TryNextRollover {
		index += cycle
		plain, err = r.rtp.aead.Open(buffer, r.rtp.nonceFor(stream.ssrc, index), sealed, header)
	}
	switch {
	case err != nil && stream.marks != nil:
		return nil, r.openRenumbered(stream, buffer, header, sealed, index)
	case err != nil:
		return nil, ErrUnauthenticated
	case stream.marks == nil && r.NoticeRestarts:
		stream.marks = &marks{first: index}
	}
	if err = r.accept(stream, index); stream.marks == nil {
		return plain, err
	}
	if err == nil {
		stream.marks.note(index, plain, size)
	} else if stream.marks.contradict(index, plain, size) {
		return nil, ErrRestarted
	}
	return plain, err
}

// OpenRTCP is OpenRTP for RTCP.
func (r *Receiver) OpenRTCP(buffer, packet []byte) ([]byte, error) {
	end, least := len(packet)-4, rtcpHeaderSize+wire.TagSize
	cm, isCM := r.rtcp.aead.(*counterMode)
	if isCM {
		end, least = end-wire.CMTagSize, rtcpHeaderSize
	}
	if end < least {
		return nil, ErrMalformed
	}
	ssrc, flagged := binary.BigEndian.Uint32(packet[4:]), binary.BigEndian.Uint32(packet[end:])
	if flagged&encryptedFlag == 0 {
		return nil, ErrMalformed // WebRTC always encrypts
	}
	index := uint64(flagged &^ encryptedFlag)
	buffer = append(buffer[:0], packet[:rtcpHeaderSize]...)
	nonce := r.rtcp.nonceFor(ssrc, index)
	var plain []byte
	var err error
	if isCM {
		plain, err = cm.openRTCP(buffer, nonce, packet)
	} else {
		plain, err = r.rtcp.aead.Open(buffer, nonce, packet[rtcpHeaderSize:end], r.associated.set(packet, flagged))
	}
	if err != nil {
		return nil, ErrUnauthenticated
	}
	if highest, known := r.forgotten[ssrc]; known && index <= highest {
		r.newest = false
		return plain, ErrReplayed
	}
	return plain, r.accept(r.rtcpSource(ssrc), index)
}

func (r *Receiver) accept(s *source, index uint64) error {
	r.newest = !s.returning && (!s.started || index > s.highest)
	if !s.add(index) {
		return ErrReplayed
	}
	return nil
}

// rtcpSource finds or makes the state of an authenticated sender, in place of
// the one that has been silent longest if need be.
func (r *Receiver) rtcpSource(ssrc uint32) *source {
	s := find(r.rtcpSources, ssrc)
	if s == nil {
		if len(r.rtcpSources) < maxRTCPSources {
			r.rtcpSources = append(r.rtcpSources, source{})
		}
		s = &r.rtcpSources[0]
		for i := range r.rtcpSources {
			if r.rtcpSources[i].lastUsed < s.lastUsed {
				s = &r.rtcpSources[i]
			}
		}
		if s.started && len(r.forgotten) < maxForgotten {
			if r.forgotten == nil {
				r.forgotten = map[uint32]uint64{}
			}
			r.forgotten[s.ssrc] = s.highest
		}
		*s = source{ssrc: ssrc, returning: s.started}
	}
	r.rtcpClock++
	s.lastUsed = r.rtcpClock
	return s
}

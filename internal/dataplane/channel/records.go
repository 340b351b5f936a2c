package channel

import (
	"encoding/binary"

	"github.com/pion/dtls/v4/pkg/protocol"
	"github.com/pion/dtls/v4/pkg/protocol/recordlayer"
	"github.com/pion/transport/v5/replaydetector"

	"github.com/brightbay/brightrelay/internal/transport"
	"github.com/brightbay/brightrelay/internal/transport/dtlsrecord"
)

const (
	alertRecord = protocol.ContentTypeAlert
	dataRecord  = protocol.ContentTypeApplicationData

	// A frame's numbers take 256 records or more to wrap, so none within this window is mistaken for a new one.
	replayWindow = 64

	// The limits for AES-GCM in RFC 9147, section 4.5.3. A busy whiteboard reaches the first after many hours.
	maxRecords   = 1 << 24
	maxForgeries = 1 << 36
)

var be = binary.BigEndian

type sealer struct {
	keys dtlsrecord.Keys
	next uint64
}

func newSealer(secret []byte) sealer {
	return sealer{dtlsrecord.NewKeys(secret), transport.ReservedRecords}
}

func (s *sealer) spent() bool { return s.next >= maxRecords }

func beginRecord(dst []byte) []byte { return dtlsrecord.Begin(dst, dtlsrecord.DataEpoch) }

// seal encrypts in place the record that was begun at dst[start].
func (s *sealer) seal(dst []byte, start int) []byte {
	s.next++
	return s.keys.Seal(dst, start, s.next-1, dataRecord)
}

type opener struct {
	keys      dtlsrecord.Keys
	replays   replaydetector.CheckAccepter
	next      uint64 // above every authentic record's number
	forgeries uint64
}

func newOpener(secret []byte) opener {
	replays := replaydetector.New(replayWindow, recordlayer.MaxSequenceNumber).(replaydetector.CheckAccepter)
	return opener{keys: dtlsrecord.NewKeys(secret), replays: replays}
}

func (o *opener) spent() bool { return o.forgeries >= maxForgeries }

// open decrypts a datagram's first record in place. It leaves a record of the handshake's epochs as it is.
func (o *opener) open(datagram []byte) (content []byte, kind protocol.ContentType, rest []byte, _ Drop) {
	if !protocol.IsDTLS13Ciphertext(protocol.ContentType(datagram[0])) {
		return nil, 0, nil, Handshake
	}
	record, rest, err := dtlsrecord.Cut(datagram)
	if err != nil {
		return nil, 0, nil, Malformed
	}
	if record.EpochLow() != dtlsrecord.DataEpoch {
		return nil, 0, rest, Handshake
	}
	inner, number, ok := o.keys.Open(record, o.next)
	if !ok {
		o.forgeries++
		return nil, 0, rest, Unauthentic
	}
	token := o.replays.CheckSeq(number)
	if !token.Passed() {
		return nil, 0, rest, Replayed
	}
	o.replays.Accept(token)
	o.next = max(o.next, number+1)
	if content, kind, _, err = recordlayer.ParseInnerPlaintext(inner); err != nil {
		return nil, 0, rest, Malformed
	}
	return content, kind, rest, None
}

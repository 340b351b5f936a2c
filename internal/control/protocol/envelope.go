package protocol

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"github.com/brightbay/brightrelay/internal/platform/freelist"
)

// Kind says what an Envelope holds. It is under 128.
type Kind byte

// The kinds that belong to a socket.
const (
	// KindOpen joins the channel to a socket. Number counts the messages that its sender has had. A client's Body is a Join.
	KindOpen Kind = iota + 1
	// KindMessage has the message of that Number, from 1, or else one that is not Numbered.
	KindMessage
	// KindClose ends a socket after so many messages.
	KindClose
	// KindPing comes from the relay, and the client sends it back.
	KindPing
)

// The kinds that belong to the connection. Number is an offer's version.
const (
	// KindLines has the Lines in which that offer differs from the one before.
	KindLines Kind = iota + 5
	// KindApplied says which offer the client has. Any Body lists the SSRCs that it does not receive.
	KindApplied
)

// Envelope is one value on the control channel's first lane. web/sdk/connections/envelopes.js is this file's twin.
type Envelope struct {
	Kind   Kind
	Socket uint32 // see Join
	Number uint32
	Body   []byte
}

const (
	envelopeHeader = 9
	// deflated is set in the kind's byte if the body is compressed (RFC 1951).
	deflated = 0x80
	// A body under deflateFrom would gain less than a datagram's headers take.
	deflateFrom = 256
)

var (
	deflaters = freelist.New(func() *flate.Writer {
		w, _ := flate.NewWriter(nil, flate.BestSpeed) // the level is valid
		return w
	})
	inflaters = sync.Pool{New: func() any { return flate.NewReader(nil) }}
)

// Marshal returns the value.
func (e Envelope) Marshal() []byte {
	value := append(make([]byte, 0, envelopeHeader+min(len(e.Body), deflateFrom)), byte(e.Kind))
	value = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(value, e.Socket), e.Number)
	if len(e.Body) < deflateFrom {
		return append(value, e.Body...)
	}
	value[0] |= deflated
	out, w := bytes.NewBuffer(value), deflaters.Get()
	defer deflaters.Put(w)
	w.Reset(out)
	_, _ = w.Write(e.Body) // a Buffer takes everything
	_ = w.Close()
	return out.Bytes()
}

// ParseEnvelope undoes Marshal, for a Body of up to MaxMessageBytes. That may be a part of the value.
func ParseEnvelope(value []byte) (Envelope, error) {
	if len(value) < envelopeHeader {
		return Envelope{}, errors.New("a value is shorter than its header")
	}
	e := Envelope{Kind(value[0] &^ deflated), binary.BigEndian.Uint32(value[1:]), binary.BigEndian.Uint32(value[5:]), value[envelopeHeader:]}
	if value[0]&deflated == 0 {
		return e, nil
	}
	r := inflaters.Get().(io.Reader)
	defer inflaters.Put(r)
	_ = r.(flate.Resetter).Reset(bytes.NewReader(e.Body), nil) // it reads nothing yet
	var err error
	if e.Body, err = io.ReadAll(io.LimitReader(r, MaxMessageBytes+1)); len(e.Body) > MaxMessageBytes {
		err = errors.New("a value inflates past the limit of a message")
	}
	return e, err
}

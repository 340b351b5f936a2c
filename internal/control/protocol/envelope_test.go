package protocol

import (
	"bytes"
	"testing"
)

func TestALargeBodyTravelsCompressedAndInflatesOnlyToTheLimit(t *testing.T) {
	for size, fits := range map[int]bool{0: true, deflateFrom - 1: true, MaxMessageBytes: true, MaxMessageBytes + 1: false} {
		sent := Envelope{KindMessage, 3, 4, bytes.Repeat([]byte("a"), size)}
		value := sent.Marshal()
		got, err := ParseEnvelope(value)
		if fits != (err == nil) || len(value) > 1000 || fits && (got.Kind != KindMessage || got.Socket != 3 || got.Number != 4 || !bytes.Equal(got.Body, sent.Body)) {
			t.Errorf("%d bytes took %d, and came back as %d: %v", size, len(value), len(got.Body), err)
		}
	}
}

func FuzzParseEnvelope(f *testing.F) {
	f.Add(Envelope{KindOpen, 1, 0, Join{Token: "t", Client: "laptop-1", Standbys: true, Socket: 1}.Opening()}.Marshal())
	f.Add(Envelope{KindMessage, 1, 1, make([]byte, 1000)}.Marshal())
	f.Fuzz(func(t *testing.T, value []byte) {
		e, err := ParseEnvelope(value)
		if _, _ = ParseOpening(e.Body); err == nil && len(e.Body) > max(len(value), MaxMessageBytes) {
			t.Errorf("it inflated to %d bytes", len(e.Body))
		}
	})
}

package recording

import (
	"bytes"
	"encoding/binary"
	"io"
	"os"
	"testing"
)

// The pipe is only lent each sheet, which is painted over as soon as it comes back.
func TestAPictureReachesTheEncoderAsItWasSent(t *testing.T) {
	const length = 40
	shade := func(n uint64) byte { return byte(n - n%16/12*(n%4)) } // some repeat
	from, to, err := os.Pipe()
	check(t, err)
	defer from.Close()
	widen(to)
	go func() {
		defer to.Close()
		r, err := newReel(to, length)
		picture := newSheet()
		for n := uint64(0); n < length && err == nil; n++ {
			copy(picture.pixels, bytes.Repeat([]byte{shade(n)}, pictureBytes))
			picture, err = r.add(int64(n), picture)
		}
		clear(r.sent.pixels)
	}()
	must(io.CopyN(io.Discard, from, 32))
	for got, n := make([]byte, 12+pictureBytes), uint64(0); n < length-1; {
		must(io.ReadFull(from, got))
		if n = binary.LittleEndian.Uint64(got[4:]); bytes.Count(got[12:], []byte{shade(n)}) != pictureBytes {
			t.Fatalf("picture %d has parts of another", n)
		}
	}
}

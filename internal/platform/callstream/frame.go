// Package callstream carries many small calls to a peer on one kept connection, with one write for each request and each reply.
package callstream

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"time"
)

const (
	// MaxBytes bounds a request and a reply.
	MaxBytes = 16 << 20
	// Window bounds the calls that a peer has been sent and has not answered, also those that were given up. Others wait
	// at the caller, where giving up costs the peer nothing. So repeated calls cannot keep a slow peer slow.
	Window = 256
	// A caller pings a peer that has been silent for pingAfter, and hangs up after as long again.
	// After a cut, a new connection is quicker than TCP's backed-off retransmissions.
	pingAfter = time.Second
	// abandonedAfter is how long the peer waits for a caller.
	abandonedAfter = 10 * pingAfter
)

// A frame is a call's number, a length and a body. A reply has the number of its request.
const headerBytes, pingNumber, bufferBytes = 12, 0, 16 << 10

func appendFrame(to []byte, number uint64, body []byte) []byte {
	to = binary.BigEndian.AppendUint64(to, number)
	return append(binary.BigEndian.AppendUint32(to, uint32(len(body))), body...)
}

func readFrame(from *bufio.Reader) (number uint64, body []byte, err error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(from, header[:]); err != nil {
		return 0, nil, err
	}
	size := binary.BigEndian.Uint32(header[8:])
	if size > MaxBytes {
		return 0, nil, tooLarge(int(size))
	}
	body = make([]byte, size)
	_, err = io.ReadFull(from, body)
	return binary.BigEndian.Uint64(header[:]), body, err
}

func tooLarge(size int) error {
	return fmt.Errorf("a call of %d bytes is over the limit of %d", size, MaxBytes)
}

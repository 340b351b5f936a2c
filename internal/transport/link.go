package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v4/pkg/protocol"
	"github.com/pion/dtls/v4/pkg/protocol/handshake"
	"github.com/pion/dtls/v4/pkg/protocol/recordlayer"
	"github.com/pion/transport/v5/deadline"

	"github.com/brightbay/brightrelay/internal/platform/stack"
)

// link is the socket that pion's DTLS is given. pion reads the next datagram only once it has dealt
// with the last, so the time between two reads is a step, for which the link borrows a worker.
//
// pion's DetachedConn would need no socket, but a peer can leave it in a call that nothing can end.
type link struct {
	ctx         context.Context
	inbound     <-chan []byte
	send        func(datagram []byte)
	onHello     func() // if not nil, it is told of a ClientHello
	copies      int
	singleUntil time.Time // before then, there are no copies
	workers     *Workers
	readBy      *deadline.Deadline
	giveBack    atomic.Pointer[func()]
	records     atomic.Int64 // that pion has written
}

var nowhere = &net.UDPAddr{}

func (l *link) endStep() {
	if giveBack := l.giveBack.Swap(nil); giveBack != nil {
		(*giveBack)()
	}
}

func (l *link) ReadFrom(buffer []byte) (int, net.Addr, error) {
	l.endStep()
	stack.Grow() // for pion's reader
	select {
	case datagram := <-l.inbound:
		if l.onHello != nil && IsClientHello(datagram) {
			l.onHello()
		}
		giveBack, err := l.workers.lend(l.ctx)
		if err != nil {
			return 0, nil, net.ErrClosed
		}
		l.giveBack.Store(&giveBack)
		return copy(buffer, datagram), nowhere, nil
	case <-l.readBy.Done():
		return 0, nil, os.ErrDeadlineExceeded
	case <-l.ctx.Done():
		return 0, nil, net.ErrClosed
	}
}

// IsClientHello reports whether a datagram begins a handshake.
func IsClientHello(datagram []byte) bool {
	const epochAt, messageAt = 3, 13
	return len(datagram) > messageAt && protocol.ContentType(datagram[0]) == protocol.ContentTypeHandshake &&
		binary.BigEndian.Uint16(datagram[epochAt:]) == 0 && handshake.Type(datagram[messageAt]) == handshake.TypeClientHello
}

// WriteTo sends nothing once the handshake has ended, since a close_notify would end the peer's media too.
// Nor does it once pion may have reached the record numbers of a control channel, whatever a peer has drawn from it.
func (l *link) WriteTo(datagram []byte, _ net.Addr) (int, error) {
	records, err := recordlayer.UnpackDatagram(datagram, recordlayer.UnpackDatagramConfig{})
	if err != nil {
		return 0, err
	}
	if l.records.Add(int64(len(records))) <= ReservedRecords && l.ctx.Err() == nil {
		datagram = bytes.Clone(datagram)
		l.send(datagram)
		for i := 1; i < l.copies && !time.Now().Before(l.singleUntil); i++ {
			l.send(datagram)
		}
	}
	return len(datagram), nil
}

func (l *link) SetReadDeadline(t time.Time) error {
	l.readBy.Set(t)
	return nil
}

func (l *link) SetDeadline(t time.Time) error    { return l.SetReadDeadline(t) }
func (l *link) SetWriteDeadline(time.Time) error { return nil }
func (l *link) LocalAddr() net.Addr              { return nowhere }
func (l *link) Close() error                     { return nil }

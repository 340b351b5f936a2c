package udp

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sendControl is the memory for one message's control messages. It has up to three, since a probe is no run, and each fits a localControl.
type sendControl [3]localControl

// controls appends control messages to a message.
type controls struct {
	*message
	memory *sendControl
}

// begin takes a message that has none.
func (c *sendControl) begin(m *message) controls {
	m.Control = (*byte)(unsafe.Pointer(c))
	return controls{m, c}
}

func (c controls) next() *localControl {
	return (*localControl)(unsafe.Add(unsafe.Pointer(c.memory), c.Controllen))
}

// add returns the bytes of a new control message's value.
func (c controls) add(level, kind int32, size int) []byte {
	next := c.next()
	next.Level, next.Type = level, kind
	next.SetLen(unix.CmsgLen(size))
	c.SetControllen(int(c.Controllen) + unix.CmsgSpace(size))
	return next.info.Addr[:size]
}

// segment has the kernel cut the message into packets of one size.
func (c controls) segment(size int) {
	binary.NativeEndian.PutUint16(c.add(unix.SOL_UDP, unix.UDP_SEGMENT, 2), uint16(size))
}

// stamp adds the message's deadline, unless that is zero.
func (c controls) stamp(stamp uint64) {
	if stamp != 0 {
		binary.NativeEndian.PutUint64(c.add(unix.SOL_SOCKET, unix.SCM_TXTIME, 8), stamp)
	}
}

// probe has the kernel put a copy in the socket's error queue when the device's driver takes the message, if it is one.
func (c controls) probe(is bool) {
	if is {
		binary.NativeEndian.PutUint32(c.add(unix.SOL_SOCKET, unix.SO_TIMESTAMPING, 4), unix.SOF_TIMESTAMPING_TX_SOFTWARE)
	}
}

// source names the source address, if there is one.
func (c controls) source(local netip.Addr) {
	if local.IsValid() {
		size := c.next().set(local)
		c.SetControllen(int(c.Controllen) + size)
	}
}

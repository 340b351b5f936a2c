//go:build linux

package backlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"github.com/jsimonetti/rtnetlink/v2"
	"golang.org/x/sys/unix"
)

// listEvery is how often the devices and their addresses are listed again.
const listEvery = time.Second

// longestReply is the most that the kernel puts in one datagram of a list.
const longestReply = 32 << 10

const (
	// The kernel's struct tcmsg, and the parent of a device's whole queue.
	deviceAt, handleAt, parentAt, headerSize = 4, 8, 12, 20
	root, ingress, majorMask                 = 0xffffffff, 0xfffffff1, 0xffff0000
	// Its attributes TCA_KIND and TCA_STATS, and the second one's struct tc_stats.
	kindAttribute, statsAttribute = 1, 3
	// TCA_DUMP_INVISIBLE also lists the queues that classes have by default.
	invisibleAttribute        = 10
	sentAt, heldAt, statsSize = 0, 32, 36
)

type kernel struct {
	lists *rtnetlink.Conn
	// qdiscs is a plain socket, since a netlink.Conn costs several times the kernel's work for each reading.
	qdiscs int
	asked  uint32 // the last request's number

	// Scratch space, valid within one reading.
	reply  [longestReply]byte
	listed []qdisc
}

type devices struct {
	listedAt time.Duration
	holders  map[netip.Addr]uint32
	cards    []uint32 // those that are not virtual
}

func dial() (k *kernel, err error) {
	k = &kernel{}
	if k.lists, err = rtnetlink.Dial(nil); err != nil {
		return nil, err
	}
	if k.qdiscs, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE); err != nil {
		_ = k.lists.Close()
		return nil, err
	}
	return k, nil
}

func (k *kernel) close() { _, _ = k.lists.Close(), unix.Close(k.qdiscs) }

func (k *kernel) devices(now time.Duration) (devices, error) {
	links, linksErr := k.lists.Link.List()
	addresses, addressesErr := k.lists.Address.List()
	d := devices{listedAt: now, holders: map[netip.Addr]uint32{}}
	for _, link := range links {
		if a := link.Attributes; a != nil && (a.Info == nil || a.Info.Kind == "") {
			d.cards = append(d.cards, link.Index)
		}
	}
	for _, address := range addresses {
		if a := address.Attributes; a != nil {
			own := a.Local // where it is given, the other field may be the far end's
			if own == nil {
				own = a.Address
			}
			if addr, ok := netip.AddrFromSlice(own); ok {
				d.holders[addr.Unmap()] = address.Index
			}
		}
	}
	return d, errors.Join(linksErr, addressesErr)
}

// queues reads one device, or everyDevice.
func (k *kernel) queues(now time.Duration, device uint32) (map[uint32]queue, error) {
	if err := k.list(device); err != nil {
		return nil, err
	}
	queues := map[uint32]queue{}
	for rest := k.listed; len(rest) > 0; { // the kernel lists device by device
		end := slices.IndexFunc(rest, func(q qdisc) bool { return q.id.device != rest[0].id.device })
		if end < 0 {
			end = len(rest)
		}
		if whole, ok := queueOf(now, rest[:end]); ok {
			queues[rest[0].id.device] = whole
		}
		rest = rest[end:]
	}
	return queues, nil
}

// queueOf puts one device's qdiscs together.
func queueOf(now time.Duration, qdiscs []qdisc) (whole queue, ok bool) {
	lines := make([]qdisc, 0, 8)
	for _, q := range qdiscs {
		if q.id.parent == root {
			whole, ok = queue{handle: q.id.handle, held: q.held, latest: mark{now, q.sent}}, true
		}
		// A default queue has no handle, and so no parts unless it is the root.
		isPart := func(p qdisc) bool { return p.id.parent != root && p.id.parent&majorMask == q.id.handle }
		if q.id.handle == 0 && q.id.parent != root || !slices.ContainsFunc(qdiscs, isPart) {
			lines = append(lines, q)
		}
	}
	whole.lines = make(map[lineID]line, len(lines))
	for _, q := range lines {
		whole.lines[q.id] = line{held: q.held, sent: q.sent, opaque: q.netem || q.fifo && len(lines) == 1}
	}
	return whole, ok
}

// list fills listed. It asks for a list even of one device, since Linux tells every listener
// on the machine its answer about one queue. An older kernel lists all devices regardless.
func (k *kernel) list(device uint32) error {
	k.asked, k.listed = k.asked+1, k.listed[:0]
	request := struct {
		unix.NlMsghdr
		_, device uint32
		_         [3]uint32
		invisible unix.RtAttr
	}{device: device, invisible: unix.RtAttr{Len: unix.SizeofRtAttr, Type: invisibleAttribute}}
	request.NlMsghdr = unix.NlMsghdr{Len: uint32(unsafe.Sizeof(request)), Type: unix.RTM_GETQDISC, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP, Seq: k.asked}
	if _, err := unix.Write(k.qdiscs, unsafe.Slice((*byte)(unsafe.Pointer(&request)), request.Len)); err != nil {
		return err
	}
	for { // the kernel makes each part of its answer in the call before
		n, err := unix.Read(k.qdiscs, k.reply[:])
		if err != nil {
			return err
		}
		replies, err := syscall.ParseNetlinkMessage(k.reply[:n])
		if err != nil {
			return err
		}
		for _, reply := range replies {
			switch kind := reply.Header.Type; {
			case reply.Header.Seq != k.asked: // left by a reading that failed
			case kind == unix.NLMSG_DONE || kind == unix.NLMSG_ERROR:
				return errorIn(reply.Data)
			case len(reply.Data) >= headerSize:
				if q, holds := parseQdisc(reply.Data); holds && (device == everyDevice || q.id.device == device) {
					k.listed = append(k.listed, q)
				}
			}
		}
	}
}

// errorIn takes the message that ends an answer.
func errorIn(end []byte) error {
	if len(end) < 4 || binary.NativeEndian.Uint32(end) == 0 {
		return nil
	}
	return unix.Errno(-int32(binary.NativeEndian.Uint32(end)))
}

type qdisc struct {
	id          lineID
	netem, fifo bool
	held        int
	sent        uint64
}

// parseQdisc also reports whether it is one that can hold outgoing packets.
func parseQdisc(data []byte) (q qdisc, holds bool) {
	order := binary.NativeEndian
	q.id = lineID{order.Uint32(data[deviceAt:]), order.Uint32(data[parentAt:]), order.Uint32(data[handleAt:])}
	var kind []byte
	for rest := data[headerSize:]; len(rest) >= unix.SizeofRtAttr; {
		size := min(max(int(order.Uint16(rest)), unix.SizeofRtAttr), len(rest))
		switch value := rest[unix.SizeofRtAttr:size]; order.Uint16(rest[2:]) {
		case kindAttribute:
			kind = bytes.TrimRight(value, "\x00")
		case statsAttribute:
			if len(value) >= statsSize {
				q.held, q.sent = int(order.Uint32(value[heldAt:])), order.Uint64(value[sentAt:])
			}
		}
		rest = rest[min((size+unix.RTA_ALIGNTO-1)&^(unix.RTA_ALIGNTO-1), len(rest)):]
	}
	q.netem, q.fifo = string(kind) == "netem", bytes.HasSuffix(kind, []byte("fifo"))
	return q, string(kind) != "noqueue" && q.id.parent != ingress
}

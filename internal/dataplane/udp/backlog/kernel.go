//go:build linux

package backlog

import (
	"encoding/binary"
	"errors"
	"maps"
	"net/netip"
	"strings"
	"time"

	"github.com/jsimonetti/rtnetlink/v2"
	"github.com/mdlayher/netlink"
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
	lists  *rtnetlink.Conn
	qdiscs *netlink.Conn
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
	if k.qdiscs, err = netlink.Dial(unix.NETLINK_ROUTE, &netlink.Config{MessageBufferSize: longestReply}); err != nil {
		_ = k.lists.Close()
		return nil, err
	}
	return k, nil
}

func (k *kernel) close() { _, _ = k.lists.Close(), k.qdiscs.Close() }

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

// queues reads one device, or everyDevice. It asks for a list either way, since Linux tells every listener
// on the machine its answer about one queue. An older kernel lists all devices regardless.
func (k *kernel) queues(now time.Duration, device uint32) (map[uint32]queue, error) {
	order, request := binary.NativeEndian, make([]byte, headerSize)
	order.PutUint32(request[deviceAt:], device)
	request = order.AppendUint16(order.AppendUint16(request, unix.SizeofRtAttr), invisibleAttribute)
	replies, err := k.qdiscs.Execute(netlink.Message{
		Header: netlink.Header{Type: unix.RTM_GETQDISC, Flags: netlink.Request | netlink.Dump}, Data: request,
	})
	if err != nil {
		return nil, err
	}
	queues, lines, hasParts := map[uint32]queue{}, map[lineID]qdisc{}, map[[2]uint32]bool{}
	for _, reply := range replies {
		if len(reply.Data) < headerSize || device != everyDevice && order.Uint32(reply.Data[deviceAt:]) != device {
			continue
		}
		id := lineID{order.Uint32(reply.Data[deviceAt:]), order.Uint32(reply.Data[parentAt:]), order.Uint32(reply.Data[handleAt:])}
		q, err := parseQdisc(reply.Data[headerSize:])
		if err != nil {
			return nil, err
		}
		if q.kind == "noqueue" || id.parent == ingress {
			continue
		}
		if lines[id] = q; id.parent == root {
			queues[id.device] = queue{handle: id.handle, held: q.held, latest: mark{now, q.sent}, lines: map[lineID]line{}}
		} else {
			hasParts[[2]uint32{id.device, id.parent & majorMask}] = true
		}
	}
	// A default queue has no handle, and so no parts unless it is the root.
	maps.DeleteFunc(lines, func(id lineID, _ qdisc) bool {
		return hasParts[[2]uint32{id.device, id.handle}] && (id.handle != 0 || id.parent == root)
	})
	counts := map[uint32]int{}
	for id := range lines {
		counts[id.device]++
	}
	for id, q := range lines {
		if whole, ok := queues[id.device]; ok {
			whole.lines[id] = line{held: q.held, sent: q.sent, opaque: q.kind == "netem" || strings.HasSuffix(q.kind, "fifo") && counts[id.device] == 1}
		}
	}
	return queues, nil
}

type qdisc struct {
	kind string
	held int
	sent uint64
}

func parseQdisc(data []byte) (q qdisc, err error) {
	attributes, err := netlink.UnmarshalAttributes(data)
	for _, a := range attributes {
		if a.Type == kindAttribute {
			q.kind = unix.ByteSliceToString(a.Data)
		} else if a.Type == statsAttribute && len(a.Data) >= statsSize {
			q.held, q.sent = int(binary.NativeEndian.Uint32(a.Data[heldAt:])), binary.NativeEndian.Uint64(a.Data[sentAt:])
		}
	}
	return q, err
}

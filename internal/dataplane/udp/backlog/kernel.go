//go:build linux

package backlog

import (
	"encoding/binary"
	"errors"
	"net/netip"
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
	root                                     = 0xffffffff
	// Its attributes TCA_KIND and TCA_STATS, and the second one's struct tc_stats.
	kindAttribute, statsAttribute = 1, 3
	sentAt, heldAt, statsSize     = 0, 32, 36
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
	replies, err := k.qdiscs.Execute(netlink.Message{
		Header: netlink.Header{Type: unix.RTM_GETQDISC, Flags: netlink.Request | netlink.Dump}, Data: request,
	})
	if err != nil {
		return nil, err
	}
	queues := map[uint32]queue{}
	for _, reply := range replies {
		if len(reply.Data) < headerSize || order.Uint32(reply.Data[parentAt:]) != root || device != everyDevice && order.Uint32(reply.Data[deviceAt:]) != device {
			continue
		}
		attributes, err := netlink.UnmarshalAttributes(reply.Data[headerSize:])
		if err != nil {
			return nil, err
		}
		q, holds := queue{handle: order.Uint32(reply.Data[handleAt:])}, true
		for _, a := range attributes {
			if a.Type == kindAttribute {
				holds = unix.ByteSliceToString(a.Data) != "noqueue"
			} else if a.Type == statsAttribute && len(a.Data) >= statsSize {
				q.held, q.latest = int(order.Uint32(a.Data[heldAt:])), mark{now, order.Uint64(a.Data[sentAt:])}
			}
		}
		if holds {
			queues[order.Uint32(reply.Data[deviceAt:])] = q
		}
	}
	return queues, nil
}

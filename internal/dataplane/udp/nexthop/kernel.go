//go:build linux

package nexthop

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"

	"github.com/jsimonetti/rtnetlink/v2"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/dataplane/udp/frame"
	"github.com/brightbay/brightrelay/internal/platform/mailbox"
)

type device struct {
	name string
	mac  frame.MAC
	mtu  int
}

// onLink is an address on a device's link.
type onLink struct {
	device int
	addr   netip.Addr
}

type neighbour struct {
	mac   frame.MAC
	stale bool
}

type route struct {
	next   onLink
	source netip.Addr
	mtu    int // zero if it is the device's
}

// kernel is what a Table asks of the system.
type kernel interface {
	host(names []string) (map[int]device, []netip.Addr, error)
	neighbours() (map[onLink]neighbour, error)
	// exceptions are the destinations for which ICMP has lowered the MTU or named another gateway.
	exceptions() (map[netip.Addr]route, error)
	// route returns the zero route if there is none, or it takes more than an Ethernet header.
	route(from, to netip.AddrPort) route
	close()
}

// change is a set of things that must be read again.
type change uint32

const (
	neighboursChanged change = 1 << iota
	routesChanged
	hostChanged
	everything = neighboursChanged | routesChanged | hostChanged
)

// changes gathers the kernel's announcements.
type changes struct {
	all   atomic.Uint32
	woken chan struct{}
}

func (c *changes) take() change { return change(c.all.Swap(0)) }

// rtnl asks by routing netlink.
type rtnl struct {
	lists        *rtnetlink.Conn
	routes, news *netlink.Conn
	changes      *changes
}

func dialKernel() (*rtnl, error) {
	var groups uint32
	for _, group := range []int{
		unix.RTNLGRP_LINK, unix.RTNLGRP_NEIGH, unix.RTNLGRP_NEXTHOP,
		unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV4_ROUTE, unix.RTNLGRP_IPV4_RULE,
		unix.RTNLGRP_IPV6_IFADDR, unix.RTNLGRP_IPV6_ROUTE, unix.RTNLGRP_IPV6_RULE,
	} {
		groups |= 1 << (group - 1)
	}
	k := &rtnl{changes: &changes{woken: make(chan struct{}, 1)}}
	var err error
	if k.news, err = netlink.Dial(unix.NETLINK_ROUTE, &netlink.Config{Groups: groups}); err == nil {
		if k.routes, err = netlink.Dial(unix.NETLINK_ROUTE, &netlink.Config{Strict: true}); err == nil {
			k.lists, err = rtnetlink.Dial(nil)
		}
	}
	if err != nil {
		k.close()
		return nil, fmt.Errorf("open a netlink socket: %w", err)
	}
	go k.listen()
	return k, nil
}

func (k *rtnl) close() {
	for _, conn := range []*netlink.Conn{k.news, k.routes} {
		if conn != nil {
			_ = conn.Close()
		}
	}
	if k.lists != nil {
		_ = k.lists.Close()
	}
}

func (k *rtnl) listen() {
	for wake := mailbox.Ring(k.changes.woken); ; wake() {
		messages, err := k.news.Receive()
		if errors.Is(err, unix.ENOBUFS) {
			k.changes.all.Or(uint32(everything)) // some announcements were lost
		} else if err != nil {
			return // closed
		}
		for _, m := range messages {
			switch m.Header.Type {
			case unix.RTM_NEWNEIGH, unix.RTM_DELNEIGH:
				k.changes.all.Or(uint32(neighboursChanged))
			case unix.RTM_NEWLINK, unix.RTM_DELLINK, unix.RTM_NEWADDR, unix.RTM_DELADDR:
				k.changes.all.Or(uint32(everything)) // routes that go with a device go unannounced
			default:
				k.changes.all.Or(uint32(routesChanged))
			}
		}
	}
}

func (k *rtnl) host(names []string) (map[int]device, []netip.Addr, error) {
	links, err := k.lists.Link.List()
	if err != nil {
		return nil, nil, fmt.Errorf("list the network devices: %w", err)
	}
	devices := map[int]device{}
	for _, l := range links {
		if a := l.Attributes; l.Type == unix.ARPHRD_ETHER && a != nil && slices.Contains(names, a.Name) && len(a.Address) == len(frame.MAC{}) {
			devices[int(l.Index)] = device{a.Name, frame.MAC(a.Address), int(a.MTU)}
		}
	}
	addresses, err := k.lists.Address.List()
	if err != nil {
		return nil, nil, fmt.Errorf("list the addresses: %w", err)
	}
	var local []netip.Addr
	for _, a := range addresses {
		if a.Attributes == nil || a.Flags&unix.IFA_F_TENTATIVE != 0 {
			continue
		}
		ip := a.Attributes.Local // then Address is the other end's
		if ip == nil {
			ip = a.Attributes.Address
		}
		local = append(local, addrOf(ip))
	}
	return devices, local, nil
}

func addrOf(ip []byte) netip.Addr {
	addr, _ := netip.AddrFromSlice(ip)
	return addr.Unmap()
}

func (k *rtnl) neighbours() (map[onLink]neighbour, error) {
	const usable = unix.NUD_PERMANENT | unix.NUD_REACHABLE | unix.NUD_STALE | unix.NUD_DELAY | unix.NUD_PROBE
	list, err := k.lists.Neigh.List()
	if err != nil {
		return nil, fmt.Errorf("list the neighbours: %w", err)
	}
	neighbours := map[onLink]neighbour{}
	for _, n := range list {
		if a := n.Attributes; n.State&usable != 0 && a != nil && len(a.LLAddress) == len(frame.MAC{}) {
			neighbours[onLink{int(n.Index), addrOf(a.Address)}] = neighbour{frame.MAC(a.LLAddress), n.State == unix.NUD_STALE}
		}
	}
	return neighbours, nil
}

func (k *rtnl) exceptions() (map[netip.Addr]route, error) {
	exceptions := map[netip.Addr]route{}
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		messages, err := k.askRoutes(rtnetlink.RouteMessage{Family: family, Flags: unix.RTM_F_CLONED}, netlink.Dump, nil)
		if err != nil {
			return nil, fmt.Errorf("list the routes' exceptions: %w", err)
		}
		for _, m := range messages {
			to, r := readRoute(m.Data)
			exceptions[to] = r
		}
	}
	return exceptions, nil
}

func (k *rtnl) route(from, to netip.AddrPort) route {
	bits := uint8(to.Addr().BitLen())
	header, question := rtnetlink.RouteMessage{Family: unix.AF_INET, DstLength: bits}, netlink.NewAttributeEncoder()
	if to.Addr().Is6() {
		header.Family = unix.AF_INET6
	}
	question.Bytes(unix.RTA_DST, to.Addr().AsSlice())
	if from.Addr().IsValid() {
		header.SrcLength = bits
		question.Bytes(unix.RTA_SRC, from.Addr().AsSlice())
	}
	question.Uint8(unix.RTA_IP_PROTO, frame.ProtocolUDP)
	question.Bytes(unix.RTA_SPORT, binary.BigEndian.AppendUint16(nil, from.Port()))
	question.Bytes(unix.RTA_DPORT, binary.BigEndian.AppendUint16(nil, to.Port()))
	question.Uint32(unix.RTA_UID, uint32(os.Geteuid()))
	attributes, _ := question.Encode() // fails only for a huge one
	messages, err := k.askRoutes(header, 0, attributes)
	if err != nil || len(messages) != 1 {
		return route{}
	}
	_, r := readRoute(messages[0].Data)
	if from.Addr().IsValid() {
		r.source = from.Addr()
	}
	if r.source.BitLen() != int(bits) {
		return route{}
	}
	return r
}

// askRoutes takes its own attributes, since the library's messages have no ports.
func (k *rtnl) askRoutes(header rtnetlink.RouteMessage, flags netlink.HeaderFlags, attributes []byte) ([]netlink.Message, error) {
	data, err := header.MarshalBinary()
	if err != nil {
		return nil, err
	}
	return k.routes.Execute(netlink.Message{Header: netlink.Header{Type: unix.RTM_GETROUTE, Flags: netlink.Request | flags}, Data: append(data, attributes...)})
}

// readRoute returns the zero route for all but a plain unicast one.
func readRoute(data []byte) (to netip.Addr, r route) {
	var m rtnetlink.RouteMessage
	if m.UnmarshalBinary(data) != nil {
		return to, route{}
	}
	a := m.Attributes
	if to = addrOf(a.Dst); m.Type != unix.RTN_UNICAST || encapsulates(data) {
		return to, route{}
	}
	r = route{next: onLink{int(a.OutIface), to}, source: addrOf(a.Src)}
	if a.Gateway != nil {
		r.next.addr = addrOf(a.Gateway)
	} else if a.Via != nil {
		r.next.addr = addrOf(a.Via.Addr)
	}
	if a.Metrics != nil {
		r.mtu = int(a.Metrics.MTU)
	}
	return to, r
}

func encapsulates(route []byte) bool {
	attributes, _ := netlink.UnmarshalAttributes(route[unix.SizeofRtMsg:])
	return slices.ContainsFunc(attributes, func(a netlink.Attribute) bool { return a.Type == unix.RTA_ENCAP_TYPE })
}

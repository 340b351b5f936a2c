package witness

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/transport"
)

const (
	// The kernel fills a ring of blocks, and hands each over when it is full or
	// this old. So the witness can fall over a second behind, and lose nothing.
	blockSize, blocks = 1 << 20, 128
	blockAge          = 20 * time.Millisecond

	udpHeader = 8
	// Before each frame stands a virtio_net_hdr, which gives the size of the
	// datagrams if the frame is a run of them (GSO).
	offloadHeader, segmentSizeAt = 10, 4
)

// Watch logs the SRTP packets that cross a network interface over IPv4, from or to
// a range of ports, until ctx ends. It needs CAP_NET_RAW.
func Watch(ctx context.Context, device string, firstPort, lastPort uint16) (*Log, error) {
	return watch(ctx, device, portFilter(unix.IPPROTO_UDP, [][2]uint16{{firstPort, lastPort}}))
}

// WatchTURN is Watch for the packets in TURN over plain TCP, on connections to these ports that open from now on.
func WatchTURN(ctx context.Context, device string, ports []uint16) (*Log, error) {
	var ranges [][2]uint16
	for _, port := range ports {
		ranges = append(ranges, [2]uint16{port, port})
	}
	return watch(ctx, device, portFilter(unix.IPPROTO_TCP, ranges))
}

func watch(ctx context.Context, device string, filter []bpf.Instruction) (*Log, error) {
	link, err := net.InterfaceByName(device)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", device, err)
	}
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open a packet socket, which needs CAP_NET_RAW: %w", err)
	}
	ring, err := capture(socket, link.Index, filter)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("capture on %s: %w", device, err), unix.Close(socket))
	}
	l := &Log{began: time.Now(), flows: map[flow]*turnStream{}}
	go func() {
		defer unix.Close(socket)
		defer unix.Munmap(ring) //nolint:errcheck // it is this mapping
		for next := 0; wait.Sleep(ctx, blockAge); {
			for l.take(socket, ring[next*blockSize:][:blockSize]) {
				next = (next + 1) % blocks
			}
		}
	}()
	return l, nil
}

func capture(socket, device int, filter []bpf.Instruction) (ring []byte, err error) {
	raw, err := bpf.Assemble(filter)
	if err != nil {
		return nil, err
	}
	program := unix.SockFprog{Len: uint16(len(raw)), Filter: (*unix.SockFilter)(unsafe.Pointer(&raw[0]))}
	everyProtocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	err = errors.Join(
		unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program),
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1), // stamp on arrival, as for a relay
		unix.SetsockoptInt(socket, unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V3),
		unix.SetsockoptInt(socket, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1),
		unix.SetsockoptTpacketReq3(socket, unix.SOL_PACKET, unix.PACKET_RX_RING, &unix.TpacketReq3{
			Block_size: blockSize, Block_nr: blocks, Frame_size: blockSize, Frame_nr: blocks,
			Retire_blk_tov: uint32(blockAge.Milliseconds()),
		}),
		unix.Bind(socket, &unix.SockaddrLinklayer{Protocol: everyProtocol, Ifindex: device}),
	)
	if err != nil {
		return nil, err
	}
	return unix.Mmap(socket, 0, blockSize*blocks, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// portFilter passes one protocol of IPv4, with either port in one of the ranges.
func portFilter(protocol uint32, ranges [][2]uint16) []bpf.Instruction {
	const ip, protocolAt = 1<<32 - 0x100000, 9 // SKF_NET_OFF: the network header, whatever the link's is
	filter := []bpf.Instruction{
		bpf.LoadExtension{Num: bpf.ExtProto},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.ETH_P_IP, SkipTrue: 2},
		bpf.LoadAbsolute{Off: ip + protocolAt, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: protocol, SkipTrue: 1},
		bpf.RetConstant{Val: 0},
		bpf.LoadMemShift{Off: ip},
	}
	for _, portAt := range []uint32{0, 2} {
		filter = append(filter, bpf.LoadIndirect{Off: ip + portAt, Size: 2})
		for _, r := range ranges {
			filter = append(filter,
				bpf.JumpIf{Cond: bpf.JumpLessThan, Val: uint32(r[0]), SkipTrue: 2},
				bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: uint32(r[1]), SkipTrue: 1},
				bpf.RetConstant{Val: blockSize})
		}
	}
	return append(filter, bpf.RetConstant{Val: 0})
}

// take logs a block's packets and hands it back, unless the kernel still has it.
func (l *Log) take(socket int, block []byte) bool {
	header := (*unix.TpacketHdrV1)(unsafe.Pointer(&(*unix.TpacketBlockDesc)(unsafe.Pointer(&block[0])).Hdr))
	l.mu.Lock()
	defer l.mu.Unlock()
	if stats, err := unix.GetsockoptTpacketStatsV3(socket, unix.SOL_PACKET, unix.PACKET_STATISTICS); err != nil {
		l.blind = err
	} else if stats.Drops > 0 {
		l.blind = fmt.Errorf("it missed %d packets", stats.Drops)
	}
	l.checkClock()
	if now := timeOfDay(); atomic.LoadUint32(&header.Block_status)&unix.TP_STATUS_USER == 0 {
		if atomic.LoadUint32(&header.Num_pkts) == 0 {
			l.through = now
		}
		return false
	}
	frame := block[header.Offset_to_first_pkt:]
	for range header.Num_pkts {
		h := (*unix.Tpacket3Hdr)(unsafe.Pointer(&frame[0]))
		segment := binary.NativeEndian.Uint16(frame[h.Mac-offloadHeader+segmentSizeAt:])
		at := time.Duration(h.Sec)*time.Second + time.Duration(h.Nsec)
		l.through = max(l.through, at)
		l.addPacket(frame[h.Net:uint32(h.Mac)+h.Snaplen], int(segment), at)
		frame = frame[h.Next_offset:]
	}
	atomic.StoreUint32(&header.Block_status, unix.TP_STATUS_KERNEL)
	return true
}

// addPacket takes an IPv4 packet with a segment of TCP, with one UDP datagram, or with a run of them of a size.
func (l *Log) addPacket(packet []byte, segment int, at time.Duration) {
	const ipHeader, protocolAt, fromAt, toAt, rtpHeader = 20, 9, 12, 16, 12
	inner := packet[min(len(packet), max(ipHeader, 4*int(packet[0]&0x0f))):]
	if len(inner) < udpHeader {
		return
	}
	from := netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[fromAt:])), binary.BigEndian.Uint16(inner))
	to := netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[toAt:])), binary.BigEndian.Uint16(inner[2:]))
	found := func(datagram []byte) {
		if len(datagram) >= rtpHeader && transport.Classify(datagram) == transport.RTP {
			l.add(datagram, to, at)
		}
	}
	if packet[protocolAt] == unix.IPPROTO_TCP {
		l.addSegment(flow{from, to}, inner, found)
		return
	}
	for datagram := range slices.Chunk(inner[udpHeader:], cmp.Or(segment, len(packet))) {
		found(datagram)
	}
}

func (l *Log) addSegment(f flow, segment []byte, found func(datagram []byte)) {
	const tcpHeader, seqAt, sizeAt, flagsAt, syn = 20, 4, 12, 13, 0x02
	if len(segment) < tcpHeader {
		return
	}
	seq := binary.BigEndian.Uint32(segment[seqAt:])
	if segment[flagsAt]&syn != 0 {
		l.flows[f] = &turnStream{next: seq + 1}
	} else if stream := l.flows[f]; stream != nil {
		stream.add(seq, segment[min(len(segment), 4*int(segment[sizeAt]>>4)):], found)
	}
}

// Package capture notes when RTP datagrams enter and leave a machine. It sends nothing, and keeps only hashes.
package capture

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	socketBuffer = 64 << 20
	flushPause   = 100 * time.Millisecond
	// The headers of a frame. The first is the kernel's virtio_net_hdr.
	offloadHeader  = 10
	ethernetHeader = 14
	ipv4Header     = 20
	udpHeader      = 8
	maxFrame       = offloadHeader + ethernetHeader + 1<<16
)

// Run writes a sighting of each datagram on any device, until ctx ends. It needs CAP_NET_RAW and CAP_NET_ADMIN.
func Run(ctx context.Context, file io.Writer) error {
	socket, err := open()
	if err != nil {
		return fmt.Errorf("open a packet socket: %w", err)
	}
	defer unix.Close(socket)
	frame, control := make([]byte, maxFrame), make([]byte, unix.CmsgSpace(16))
	clock := newClock()
	for ctx.Err() == nil {
		var batch []byte
		for began := time.Now(); time.Since(began) < flushPause; {
			size, _, _, from, err := unix.Recvmsg(socket, frame, control, 0)
			if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
				continue
			} else if err != nil {
				return fmt.Errorf("read a packet: %w", err)
			}
			link, ok := from.(*unix.SockaddrLinklayer)
			if !ok || link.Protocol != networkOrder(unix.ETH_P_IP) {
				continue
			}
			sighting := record.Sighting{At: clock.monotonic(Stamp(control))}
			if link.Pkttype == unix.PACKET_OUTGOING {
				sighting.Way = record.Out
			}
			for _, datagram := range datagrams(frame[:size], link.Hatype) {
				if record.IsRTP(datagram) {
					sighting.Wire = record.Wire(datagram)
					batch = sighting.Append(batch)
				}
			}
		}
		if stats, err := unix.GetsockoptTpacketStats(socket, unix.SOL_PACKET, unix.PACKET_STATISTICS); err != nil || stats.Drops > 0 {
			batch = record.Sighting{Way: record.Missed}.Append(batch)
		}
		if _, err := file.Write(batch); err != nil {
			return err
		}
	}
	return nil
}

func networkOrder(protocol uint16) uint16 {
	return binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, protocol))
}

func open() (int, error) {
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, int(networkOrder(unix.ETH_P_ALL)))
	if err != nil {
		return 0, err
	}
	timeout := unix.NsecToTimeval(flushPause.Nanoseconds())
	return socket, errors.Join(
		unix.SetsockoptInt(socket, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1),
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1),
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBuffer),
		unix.SetsockoptTimeval(socket, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &timeout),
	)
}

// Stamp reads the kernel's time from a control message of SO_TIMESTAMPNS_NEW.
func Stamp(control []byte) time.Time {
	stamp := control[unix.CmsgLen(0):]
	return time.Unix(int64(binary.NativeEndian.Uint64(stamp)), int64(binary.NativeEndian.Uint64(stamp[8:])))
}

// datagrams gives the payloads in a frame of IPv4, if it is UDP. With segmentation offload there are several.
func datagrams(frame []byte, device uint16) [][]byte {
	ip := offloadHeader
	if device != unix.ARPHRD_NONE { // A tunnel's frames have no header of their own.
		ip += ethernetHeader
	}
	if len(frame) < ip+ipv4Header || frame[ip+9] != unix.IPPROTO_UDP {
		return nil
	}
	start, end := ip+4*int(frame[ip]&0x0f)+udpHeader, ip+int(binary.BigEndian.Uint16(frame[ip+2:]))
	if start >= end || end > len(frame) {
		return nil
	}
	segment := int(binary.NativeEndian.Uint16(frame[4:]))
	return slices.Collect(slices.Chunk(frame[start:end], cmp.Or(segment, end-start)))
}

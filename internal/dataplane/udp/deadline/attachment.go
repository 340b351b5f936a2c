//go:build linux

package deadline

import (
	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

// attachment is the program on one device.
//
// The kernel takes about 30 ms to release a link, and a killed process would keep its sockets open until all were released.
// So a copy of the link waits unread in a Unix socket, which makes the kernel release it after the process's own files.
type attachment struct {
	link   link.Link
	holder int
}

func attach(program *ebpf.Program, device uint32) (*attachment, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(pair[0])
	a := &attachment{holder: pair[1]}
	// It goes first, since another program may end the chain.
	a.link, err = link.AttachTCX(link.TCXOptions{Interface: int(device), Program: program, Attach: ebpf.AttachTCXEgress, Anchor: link.Head()})
	if err != nil {
		_ = unix.Close(a.holder)
		return nil, err
	}
	_ = unix.Sendmsg(pair[0], nil, unix.UnixRights(a.link.(interface{ FD() int }).FD()), nil, 0) // the filter works without it
	return a, nil
}

// isOn is false once the device has been deleted, also if another now has its index.
func (a *attachment) isOn(device uint32) bool {
	info, err := a.link.Info()
	return err == nil && info.TCX().Ifindex == device
}

func (a *attachment) close() { _, _ = a.link.Close(), unix.Close(a.holder) }

//go:build linux

package divert

import (
	"errors"
	"fmt"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/jsimonetti/rtnetlink/v2"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// explain says why a device has refused the program.
func explain(index int, name string, refusal error) error {
	if errors.Is(refusal, unix.EBUSY) || errors.Is(refusal, unix.EEXIST) {
		return fmt.Errorf("%s already has an XDP program, perhaps another relay's", name)
	}
	if said, ok := errors.AsType[*netlink.OpError](tryByNetlink(index)); ok && said.Message != "" {
		return fmt.Errorf("%s refuses XDP: %s", name, said.Message)
	}
	return fmt.Errorf("%s refuses XDP (%w): see the kernel's log, and check its MTU, spare queues, LRO, header split and receive buffer size", name, refusal)
}

// tryByNetlink attaches a program that does nothing, and takes it off again. A driver gives its reasons only to netlink.
func tryByNetlink(index int) error {
	pass, err := ebpf.NewProgram(programSpec(asm.Instructions{asm.Mov.Imm(asm.R0, xdpPass), asm.Return()}))
	if err != nil {
		return err
	}
	defer func() { _ = pass.Close() }()
	conn, err := rtnetlink.Dial(&netlink.Config{Strict: true})
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	replace := func(old, with int) error {
		xdp := &rtnetlink.LinkXDP{FD: int32(with), ExpectedFD: int32(old), Flags: unix.XDP_FLAGS_DRV_MODE | unix.XDP_FLAGS_REPLACE}
		return conn.Link.Set(&rtnetlink.LinkMessage{Index: uint32(index), Attributes: &rtnetlink.LinkAttributes{XDP: xdp}})
	}
	const none = -1
	if err := replace(none, pass.FD()); err != nil {
		return err
	}
	return replace(pass.FD(), none)
}

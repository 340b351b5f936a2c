// Command wire passes every frame that reaches one veth device out of another, for as long as
// the first exists. The receiver then gets bare frames and builds its own buffers, as a card's
// driver does. Without it, the relay would be handed buffers that the sender had paid for.
package main

import (
	"fmt"
	"log"
	"net"
	"os"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/vishvananda/netlink"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: wire FROM TO")
	}
	if err := lay(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func lay(fromName, toName string) error {
	from, err := netlink.LinkByName(fromName)
	if err != nil {
		return fmt.Errorf("find %s: %w", fromName, err)
	}
	to, err := net.InterfaceByName(toName)
	if err != nil {
		return fmt.Errorf("find %s: %w", toName, err)
	}
	redirect, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.XDP, Instructions: asm.Instructions{
		asm.Mov.Imm(asm.R1, int32(to.Index)), asm.Mov.Imm(asm.R2, 0), asm.FnRedirect.Call(), asm.Return(),
	}})
	if err != nil {
		return fmt.Errorf("load the XDP program: %w", err)
	}
	defer redirect.Close()
	return netlink.LinkSetXdpFd(from, redirect.FD())
}

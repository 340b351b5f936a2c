package udp

import (
	"errors"
	"fmt"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// needs is what a feature asks of the kernel and of the process.
type needs struct {
	major, minor int
	capabilities uint64
}

var (
	// Linux 6.2 was the first whose packet sockets cut UDP, and 6.6 the first with tcx.
	fastPathNeeds = needs{6, 2, 1<<unix.CAP_BPF | 1<<unix.CAP_NET_ADMIN | 1<<unix.CAP_NET_RAW}
	filterNeeds   = needs{6, 6, 1<<unix.CAP_BPF | 1<<unix.CAP_NET_ADMIN}
)

// checkProcess names what is lacking, where the kernel would only say "not permitted" or "invalid argument".
func checkProcess(n needs) error {
	var system unix.Utsname
	var held [2]unix.CapUserData
	if err := errors.Join(unix.Uname(&system), unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &held[0])); err != nil {
		return err
	}
	return n.check(unix.ByteSliceToString(system.Release[:]), uint64(held[1].Effective)<<32|uint64(held[0].Effective))
}

func (n needs) check(release string, held uint64) error {
	var major, minor int
	if _, err := fmt.Sscanf(release, "%d.%d", &major, &minor); err == nil && major*1000+minor < n.major*1000+n.minor {
		return fmt.Errorf("it needs Linux %d.%d or later, and this is %s", n.major, n.minor, release)
	}
	if held&(1<<unix.CAP_SYS_ADMIN) != 0 {
		held |= 1 << unix.CAP_BPF
	}
	var lacking []string
	for _, c := range []struct {
		name string
		bit  int
	}{{"CAP_BPF", unix.CAP_BPF}, {"CAP_NET_ADMIN", unix.CAP_NET_ADMIN}, {"CAP_NET_RAW", unix.CAP_NET_RAW}} {
		if n.capabilities&^held&(1<<c.bit) != 0 {
			lacking = append(lacking, c.name)
		}
	}
	if lacking != nil {
		return fmt.Errorf("the process lacks the capabilities %v", lacking)
	}
	return nil
}

// DropPrivileges takes the capabilities that OpenFilter and OpenFastPath need from every thread, and from later children.
// What is open works on without them. It fails in a program that was built with cgo.
func DropPrivileges() error {
	header, held := &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, new([2]unix.CapUserData)
	if err := unix.Capget(header, &held[0]); err != nil {
		return err
	}
	before := *held
	for i := range held {
		dropped := uint32((filterNeeds.capabilities | fastPathNeeds.capabilities) >> (32 * i))
		held[i].Effective &^= dropped
		held[i].Permitted &^= dropped
		held[i].Inheritable &^= dropped
	}
	if *held == before {
		return nil
	}
	// Otherwise a child gets them back, if its user is root or the program's file grants them.
	if _, _, errno := syscall.AllThreadsSyscall6(unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0, 0); errno != 0 {
		return errno
	}
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_CAPSET, uintptr(unsafe.Pointer(header)), uintptr(unsafe.Pointer(held)), 0); errno != 0 {
		return errno
	}
	return nil
}

//go:build linux

// Package deadline has the kernel drop a packet that reaches a network device after its deadline. A thread
// can be held up between reading the clock and sending, but not between this filter and the device's queue.
// The filter ends with the process, however that ends. See journal/deadline-filter.md.
package deadline

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/cilium/ebpf"
	"github.com/jsimonetti/rtnetlink/v2"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// retryInterval is how soon a device that refused the program is tried again.
const retryInterval = time.Second

// Filter is an egress program (tcx) on the devices of the network namespace, also those that come later.
type Filter struct {
	drops    *ebpf.Map
	streams  *ebpf.Map
	program  *ebpf.Program
	news     *netlink.Conn
	lists    *rtnetlink.Conn
	attached map[uint32]*attachment // by device index
	inForce  atomic.Bool
	log      *slog.Logger
	stopped  chan struct{}
}

// Open filters the messages of some sockets, which may then carry a Stamp. Only this call needs CAP_BPF and CAP_NET_ADMIN.
func Open(sockets []int, log *slog.Logger) (*Filter, error) {
	f := &Filter{attached: map[uint32]*attachment{}, log: log, stopped: make(chan struct{})}
	err := f.load(sockets)
	if err == nil {
		f.lists, err = rtnetlink.Dial(nil)
	}
	if err == nil {
		f.news, err = netlink.Dial(unix.NETLINK_ROUTE, &netlink.Config{Groups: unix.RTMGRP_LINK})
	}
	if err != nil {
		f.release()
		return nil, err
	}
	f.inForce.Store(true) // so that a failure is logged as a change
	f.refresh()
	go f.follow()
	return f, nil
}

func (f *Filter) load(sockets []int) (err error) {
	var cookies []uint64
	for _, fd := range sockets {
		cookie, err := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_COOKIE)
		if err != nil {
			return fmt.Errorf("read SO_COOKIE: %w", err)
		}
		cookies = append(cookies, cookie)
		// The option is a struct sock_txtime: this clock, and no flags.
		if err := unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_TXTIME, &unix.Linger{Onoff: unix.CLOCK_MONOTONIC}); err != nil {
			return fmt.Errorf("set SO_TXTIME: %w", err)
		}
	}
	if f.drops, err = ebpf.NewMap(&ebpf.MapSpec{Name: "relay_late", Type: ebpf.Array, KeySize: 4, ValueSize: 8, MaxEntries: 1}); err != nil {
		return err
	}
	if f.streams, err = newStreams(); err != nil {
		return err
	}
	f.program, err = ebpf.NewProgram(&ebpf.ProgramSpec{Name: "relay_deadline", Type: ebpf.SchedCLS, Instructions: program(cookies, f.drops, f.streams)})
	return err
}

func (f *Filter) follow() {
	defer close(f.stopped)
	for {
		var retry time.Time
		if !f.InForce() {
			retry = time.Now().Add(retryInterval)
		}
		_ = f.news.SetReadDeadline(retry) // fails only once it is closed
		// ENOBUFS says that some news was lost, which a new list makes up for.
		if _, err := f.news.Receive(); err != nil && !errors.Is(err, unix.ENOBUFS) && !errors.Is(err, os.ErrDeadlineExceeded) {
			f.inForce.Store(false)
			return
		}
		f.refresh()
	}
}

func (f *Filter) refresh() {
	err := f.attach()
	switch was := f.inForce.Swap(err == nil); {
	case was && err != nil:
		f.log.Warn("the deadline filter is not on every network device, so a packet can leave late if the relay is held up", "error", err)
	case !was && err == nil:
		f.log.Info("the deadline filter is on every network device again")
	}
}

func (f *Filter) attach() (errs error) {
	devices, err := f.lists.Link.List()
	if err != nil {
		return fmt.Errorf("list the network devices: %w", err)
	}
	former := f.attached
	f.attached = map[uint32]*attachment{}
	for _, device := range devices {
		switch a := former[device.Index]; {
		case a != nil && a.isOn(device.Index):
			f.attached[device.Index] = a
			delete(former, device.Index)
		case mayBeFirstHop(device):
			if a, err := attach(f.program, device.Index); err == nil {
				f.attached[device.Index] = a
			} else if !errors.Is(err, unix.ENODEV) {
				errs = errors.Join(errs, fmt.Errorf("%s: %w", device.Attributes.Name, err))
			}
		}
	}
	for _, gone := range former {
		gone.close()
	}
	return errs
}

// mayBeFirstHop rules out a device that is down, and a port of a bridge or bond, whose master has seen the packet.
// A host of containers has hundreds, and each would hold up the process's end.
func mayBeFirstHop(device rtnetlink.LinkMessage) bool {
	return device.Flags&unix.IFF_UP != 0 && device.Attributes != nil && device.Attributes.Master == nil
}

// InForce reports whether every device that needs the filter has it. Any goroutine may call it.
func (f *Filter) InForce() bool { return f.inForce.Load() }

// Drops counts the late packets. Any goroutine may call it.
func (f *Filter) Drops() (n uint64) {
	_ = f.drops.Lookup(uint32(0), &n) // fails only after Close
	return n
}

// Close takes the filter off the devices.
func (f *Filter) Close() {
	_ = f.news.Close()
	<-f.stopped
	f.release()
}

func (f *Filter) release() {
	for _, a := range f.attached {
		a.close()
	}
	if f.lists != nil {
		_ = f.lists.Close()
	}
	_, _, _ = f.program.Close(), f.drops.Close(), f.streams.Close() // any may be nil
}

// Package hugepage moves a process's memory to huge pages. A tick visits thousands of small pages once each,
// and in a virtual machine every one costs a walk of two page tables: journal/huge-pages.md.
//
// The usual advice, MADV_HUGEPAGE, would let a shard's own page fault wait while the kernel compacts memory.
// Here that wait falls to the caller, and only memory that is nearly all in use is moved.
package hugepage

import (
	"bytes"
	"os"
	"strings"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// size is that of a huge page where small ones have smallSize. Elsewhere they are too large to be of use.
	size, smallSize = 2 << 20, 4 << 10
	smallPages      = size / smallSize
	// leastResident bounds the memory that is added to a seventh of what was in use.
	leastResident = smallPages * 7 / 8
	// lookEvery is soon enough after a rush of joins, and a look takes about a millisecond.
	lookEvery = time.Second
	// retryAfter mends a move that failed, and a huge page that was split because the runtime gave a part of it back.
	retryAfter = 5 * time.Minute
	// A thread that touches memory while it is moved must wait. With rest between two moves, no tick waits for several.
	rest = 20 * time.Millisecond
)

// Keep does that whenever it is a good time, for the rest of the process's life, unless the system has huge pages turned off.
func Keep(goodTime func() bool) {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if err != nil || bytes.Contains(setting, []byte("[never]")) || os.Getpagesize() != smallSize {
		return
	}
	for {
		tried := map[uintptr]bool{}
		for range retryAfter / lookEvery {
			if time.Sleep(lookEvery); goodTime() {
				collapseNew(tried)
			}
		}
	}
}

// collapseNew moves each full stretch that has not been tried.
func collapseNew(tried map[uintptr]bool) {
	for _, m := range privateMemory() {
		for at := (m.StartAddr + size - 1) &^ (size - 1); at+size <= m.EndAddr; at += size {
			if !tried[at] && residentPages(at) >= leastResident {
				tried[at] = true
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, size, unix.MADV_COLLAPSE) // if it fails, the small pages serve as before
				time.Sleep(rest)
			}
		}
	}
}

// privateMemory lists the heap, and what the runtime keeps about it.
func privateMemory() (private []*procfs.ProcMap) {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	all, _ := self.ProcMaps()
	for _, m := range all {
		if m.Perms.Write && m.Perms.Private && (m.Pathname == "" || strings.HasPrefix(m.Pathname, "[anon:")) {
			private = append(private, m)
		}
	}
	return private
}

func residentPages(at uintptr) int {
	var pages [smallPages]byte
	_, _, _ = unix.Syscall(unix.SYS_MINCORE, at, size, uintptr(unsafe.Pointer(&pages))) //nolint:gosec // The call needs it. A failure leaves zeros.
	return bytes.Count(pages[:], []byte{1})
}

package bench

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for them under the heap's next so many bytes. Go has no switch for
// that, but the advice stays with the addresses of a freed slice, and the heap uses those first.
func preferHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // a kernel without them is only slower
	debug.FreeOSMemory()
}

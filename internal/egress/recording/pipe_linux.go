package recording

import (
	"os"

	"golang.org/x/sys/unix"
)

// widen lets a pipe hold a tile's picture, so that its ends do not wake each other for every 64 KiB.
func widen(pipe *os.File) {
	if raw, err := pipe.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETPIPE_SZ, 1<<20) }) // a narrow one is only slower
	}
}

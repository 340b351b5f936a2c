package recording

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// widen lets a pipe hold a tile's picture, so that its ends do not wake each other for every 64 KiB.
func widen(pipe *os.File) {
	if raw, err := pipe.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETPIPE_SZ, 1<<20) }) // a narrow one is only slower
	}
}

// lend puts data into a pipe with no copy, so it must not change until it has been read. It returns how much the pipe took.
// The rest is for a plain write, which works where a sandbox forbids this, or else says what is wrong.
func lend(pipe *os.File, data []byte) (lent int) {
	raw, err := pipe.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Write(func(fd uintptr) (done bool) {
		for lent < len(data) {
			rest := unix.Iovec{Base: &data[lent]}
			rest.SetLen(len(data) - lent)
			n, err := unix.Vmsplice(int(fd), []unix.Iovec{rest}, unix.SPLICE_F_NONBLOCK)
			if err != nil {
				return !errors.Is(err, unix.EAGAIN)
			}
			lent += n
		}
		return true
	})
	return lent
}

package priority

import "golang.org/x/sys/unix"

func raise(by Lead) (undo func(), err error) {
	const nicest = 20 // the system call returns this less the nice value
	thread := unix.Gettid()
	was, err := unix.Getpriority(unix.PRIO_PROCESS, thread)
	if err != nil {
		return func() {}, err
	}
	undo = func() { _ = unix.Setpriority(unix.PRIO_PROCESS, thread, nicest-was) } // lowering is always allowed
	return undo, unix.Setpriority(unix.PRIO_PROCESS, thread, nicest-was-int(by))
}

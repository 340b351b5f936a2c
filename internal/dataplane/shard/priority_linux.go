package shard

import "golang.org/x/sys/unix"

// priorityLead gives a shard nine times the share of any other thread on its core.
// That still leaves heartbeats and the store some time beside a shard that never sleeps.
const priorityLead = 10

// raisePriority puts the calling thread ahead of the collector, the store and
// signalling, if the system allows that. Lowering those instead needs no
// privilege, but would put heartbeats behind every other process too.
func raisePriority() error {
	const nicest = 20 // the system call returns this less the nice value
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid())
	if err != nil {
		return err
	}
	return unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), nicest-priority-priorityLead)
}

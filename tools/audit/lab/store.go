package lab

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

var innermostPID = regexp.MustCompile(`(?m)^NSpid:.*\t(\d+)$`)

// member gives the /proc directory of the node's store member, and its process ID in here. The directory is empty if none runs.
// It goes by the network namespace, since /proc has the process IDs of the outside.
func (n *Node) member() (dir string, pid int) {
	host, _ := os.Stat("/run/netns/" + n.Name)
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, process := range processes {
		if name, _ := os.ReadFile(process + "/comm"); string(name) != "brightrelay-db\n" { // It may have ended.
			continue
		}
		network, _ := os.Stat(process + "/ns/net")
		status, _ := os.ReadFile(process + "/status")
		if match := innermostPID.FindSubmatch(status); match != nil && os.SameFile(network, host) {
			pid, _ = strconv.Atoi(string(match[1])) // The pattern admits only digits.
			return process, pid
		}
	}
	return "", 0
}

// SignalMember reaches the node's store member alone. A pause of it is like a disk that does not answer.
func (n *Node) SignalMember(signal syscall.Signal) {
	if dir, pid := n.member(); dir != "" {
		_ = syscall.Kill(pid, signal) // It may have ended.
	}
}

// FillDisk makes every write to a file fail, in the node and in each member that it starts, or ends that.
func (n *Node) FillDisk(full bool) {
	limit := unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}
	if full {
		limit.Cur = 0
	}
	_ = unix.Prlimit(n.process.Pid, unix.RLIMIT_FSIZE, &limit, nil) // It may have been killed.
	if dir, pid := n.member(); dir != "" {
		_ = unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil)
	}
}

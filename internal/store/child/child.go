// Package child runs parts of the store in processes of their own. Each is this same program, started under the name of a role.
package child

import (
	"context"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
)

// Register runs a role and exits, if this process was started for it.
// Call it from init, so that any program that links the role can be its child, tests included.
func Register(role string, run func()) {
	if os.Args[0] != role {
		return
	}
	// A terminal or a service manager signals every process, but the parent needs its store while it drains.
	signal.Ignore(os.Interrupt, syscall.SIGTERM)
	markAsChild()
	run()
	os.Exit(0)
}

// Command prepares a child for a registered role.
func Command(ctx context.Context, role string, args ...string) *exec.Cmd {
	cmd := selfCommand(ctx, args...)
	cmd.Args[0] = role
	// etcd would send raft through a proxy that is meant for the web. Every other call between nodes goes directly.
	cmd.Env = append(os.Environ(), "NO_PROXY=*")
	return cmd
}

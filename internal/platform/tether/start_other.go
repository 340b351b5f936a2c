//go:build !linux

package tether

import "os/exec"

// Start is cmd.Start. Only Linux can kill a child for its parent, so here it ends when it finds its pipes closed.
func Start(cmd *exec.Cmd) error { return cmd.Start() }

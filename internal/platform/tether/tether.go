// Package tether makes a child process end with its parent, however that ends.
package tether

import (
	"context"
	"io"
	"os"
	"os/exec"
)

// variable tells a brightrelay that its parent holds its standard input open. That works on any system, and for a parent in any language.
const variable = "BRIGHTRELAY_ENDS_WITH_STDIN"

// HoldStdin ties a brightrelay that is about to be started to this process.
func HoldStdin(cmd *exec.Cmd) error {
	cmd.Env = append(cmd.Environ(), variable+"=1")
	_, err := cmd.StdinPipe() // cmd keeps it until Wait
	return err
}

// Context ends with the parent, if that has asked for it.
func Context() context.Context {
	if os.Getenv(variable) == "" {
		return context.Background()
	}
	_ = os.Unsetenv(variable) // our own children have another input
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	return ctx
}

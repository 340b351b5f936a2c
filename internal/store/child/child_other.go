//go:build !linux

package child

import (
	"context"
	"os"
	"os/exec"
)

func selfCommand(ctx context.Context, args ...string) *exec.Cmd {
	path, _ := os.Executable() // without one, starting the command fails
	return exec.CommandContext(ctx, path, args...)
}

func markAsChild() {}

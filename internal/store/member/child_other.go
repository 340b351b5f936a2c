//go:build !linux

package member

import (
	"context"
	"errors"
	"os"
	"os/exec"
)

func selfCommand(ctx context.Context, args ...string) *exec.Cmd {
	path, _ := os.Executable() // without one, starting the command fails
	return exec.CommandContext(ctx, path, args...)
}

func markAsChild() {}

func copyToMemory(*os.File) (string, error) { return "", errors.ErrUnsupported }

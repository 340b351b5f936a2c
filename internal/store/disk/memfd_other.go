//go:build !linux

package disk

import (
	"errors"
	"os"
)

func copyToMemory(*os.File) (string, error) { return "", errors.ErrUnsupported }

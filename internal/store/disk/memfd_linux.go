package disk

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// copyToMemory returns the path of a copy that lasts until this process ends.
func copyToMemory(file *os.File) (string, error) {
	memory, err := unix.MemfdCreate("database", unix.MFD_CLOEXEC)
	if err != nil {
		return "", err
	}
	copied, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", memory), os.O_WRONLY, 0)
	if err != nil {
		return "", err
	}
	_, err = file.WriteTo(copied)
	return copied.Name(), errors.Join(err, copied.Close())
}

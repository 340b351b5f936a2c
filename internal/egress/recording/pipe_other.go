//go:build !linux

package recording

import "os"

func widen(*os.File) {}

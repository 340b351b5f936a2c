//go:build !linux

package recording

import "os"

func widen(*os.File) {}

func lend(*os.File, []byte) int { return 0 }

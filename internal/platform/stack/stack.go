// Package stack spares a new goroutine the copying of its stack.
package stack

import "runtime"

// Grow gives the calling goroutine 16 KiB of stack. Call it first in one that is short-lived and goes deep.
// Otherwise the runtime doubles the stack several times, and adjusts every frame each time: journal/join-cost.md.
//
//go:noinline
func Grow() {
	var frame [10 << 10]byte
	runtime.KeepAlive(&frame)
}

// Package priority orders a node's work for the kernel: media, then the store, and then the rest. Lowering the
// rest instead would need no privilege, but would put heartbeats behind every other process too.
package priority

import "sync/atomic"

// Lead is in nice levels.
type Lead int

const (
	// Media gets nine times the share of any other thread on its core, which still leaves heartbeats some time.
	Media Lead = 10
	// Store gets three times. Every failover waits for it, and on a full core its one thread has three of its node's against it.
	Store Lead = 5
)

var enabled atomic.Bool

// Enable is for a process that is one node and nothing else. Until then, Raise does nothing.
func Enable() { enabled.Store(true) }

// Raise puts the calling thread ahead, if the system allows that. A process that it starts inherits the lead.
// The goroutine must be locked to its thread. Undo may be called even after an error.
func Raise(by Lead) (undo func(), err error) {
	if !enabled.Load() {
		return func() {}, nil
	}
	return raise(by)
}

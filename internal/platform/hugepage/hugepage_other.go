//go:build !linux

package hugepage

// Keep does nothing: only Linux can move memory that is in use to huge pages.
func Keep(func() bool) {}

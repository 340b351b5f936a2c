//go:build !amd64

package warm

// prefetch has been measured only on amd64.
func prefetch(_, _ uintptr) {}

//go:build !amd64

package prefetch

// prefetch has been measured only on amd64.
func prefetch(_, _ uintptr) {}

func prefetchMasked(uintptr, uint64) {}

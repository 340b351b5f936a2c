package prefetch

// prefetch needs assembly, since a plain load holds up all that follows it.
func prefetch(from, size uintptr)

// prefetchMasked takes a mask that is not zero.
func prefetchMasked(from uintptr, mask uint64)

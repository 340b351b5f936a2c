//go:build !linux

package priority

func raise(Lead) (undo func(), err error) { return func() {}, nil }

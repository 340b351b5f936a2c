//go:build !linux

package witness

import (
	"context"
	"errors"
)

// Watch needs Linux.
func Watch(context.Context, string, uint16, uint16) (*Log, error) {
	return nil, errors.New("a witness needs Linux")
}

// WatchTURN needs Linux.
func WatchTURN(ctx context.Context, device string, _ []uint16) (*Log, error) {
	return Watch(ctx, device, 0, 0)
}

// WatchFastPath needs Linux.
func (*Log) WatchFastPath(context.Context, string, uint16, uint16) (<-chan struct{}, error) {
	return nil, errors.New("a witness needs Linux")
}

package archive

import (
	"context"
	"time"
)

const (
	// maxUses of one kind are under way in a Guard, since each that hangs holds a thread.
	maxUses = 256
	// changeWithin is the time that a Change gets, whether or not its caller still waits.
	changeWithin = time.Minute
)

// Turns has an element for each use that is under way.
type Turns chan struct{}

// InTurn returns when use does, or when ctx ends. A use that is left behind keeps its turn.
func InTurn[T any](ctx context.Context, turns Turns, use func() (T, error)) (none T, _ error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	select {
	case turns <- struct{}{}:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = use()
		<-turns
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// Guard is an Archive whose calls return when their context ends, which those to a file system that hangs do not.
// A write that is left behind may still land. Writes that hang hold up no read.
type Guard struct {
	inner          Archive
	reads, changes Turns
}

// NewGuard returns nil for nil.
func NewGuard(a Archive) *Guard {
	if a == nil {
		return nil
	}
	return &Guard{a, make(Turns, maxUses), make(Turns, maxUses)}
}

// Change lets several calls to the archive itself go on once they are left behind, as a write must that has yet to look for an erasure.
func (g *Guard) Change(ctx context.Context, use func(context.Context) error) error {
	return g.change(ctx, func() error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), changeWithin)
		defer cancel()
		return use(ctx)
	})
}

func (g *Guard) change(ctx context.Context, use func() error) error {
	_, err := InTurn(ctx, g.changes, func() (any, error) { return nil, use() })
	return err
}

// Create implements Archive.
func (g *Guard) Create(ctx context.Context, name string, data []byte) error {
	return g.change(ctx, func() error { return g.inner.Create(ctx, name, data) })
}

// Read implements Archive.
func (g *Guard) Read(ctx context.Context, name string) ([]byte, error) {
	return InTurn(ctx, g.reads, func() ([]byte, error) { return g.inner.Read(ctx, name) })
}

// Files implements Archive.
func (g *Guard) Files(ctx context.Context, folder string) ([]File, error) {
	return InTurn(ctx, g.reads, func() ([]File, error) { return g.inner.Files(ctx, folder) })
}

// Folders implements Archive.
func (g *Guard) Folders(ctx context.Context, folder string) ([]string, error) {
	return InTurn(ctx, g.reads, func() ([]string, error) { return g.inner.Folders(ctx, folder) })
}

// Remove implements Archive.
func (g *Guard) Remove(ctx context.Context, name string) (int, error) {
	return InTurn(ctx, g.changes, func() (int, error) { return g.inner.Remove(ctx, name) })
}

// Withdraw implements Archive.
func (g *Guard) Withdraw(ctx context.Context, name string) error {
	return g.change(ctx, func() error { return g.inner.Withdraw(ctx, name) })
}

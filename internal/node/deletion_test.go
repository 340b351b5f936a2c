package node

import (
	"context"
	"testing"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/protocol"
)

func TestEveryWayToReplaceARoomWaitsForItsCutOffRelay(t *testing.T) {
	t.Parallel()
	l := startLesson(t, false)
	app := l.other.API()
	backup := must(app.Backup(t.Context(), ""))
	remove := func(ctx context.Context) error { return app.DeleteRoom(ctx, "maths") }
	restore := func(ctx context.Context) error { _, err := app.Restore(ctx, backup); return err }
	create := func(ctx context.Context) error { _, err := app.PutRoom(ctx, "maths", api.RoomChange{}); return err }

	heal := l.owner.Isolate()
	for i, change := range []func(context.Context) error{remove, create, remove, restore} {
		eventually(t, "be pending", func(ctx context.Context) error {
			err := change(ctx)
			if err == nil {
				t.Fatalf("change %d was acknowledged while the first room's relay has both its members", i)
			} else if api.CodeOf(err) == api.CodePending {
				return nil
			}
			return err
		})
	}
	l.atOwner["bob"].expectAlive()
	heal()
	eventually(t, "acknowledge", restore)
	l.atOwner["bob"].next(protocol.TypeError)
}

package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestAClientThatNamesNoRouteIsSentAHigherOneAfterAnOldDisk(t *testing.T) {
	t.Parallel()
	s, dir, old := newSite(t), t.TempDir(), filepath.Join(t.TempDir(), "old")
	n := s.start("first", "--data-dir", dir)
	join := joinAs(makeRoom(t, n.api, "maths", "ann")["ann"])
	n.stop()
	must(0, os.CopyFS(old, os.DirFS(dir)))

	n = s.start("first", "--data-dir", dir)
	for i := range 20 {
		makeRoom(t, n.api, fmt.Sprint("other", i))
	}
	route := func() protocol.Route {
		var first protocol.Message
		eventually(t, "get a route", func(context.Context) error {
			socket := dial(t, n.url, join)
			defer func() { _ = socket.conn.CloseNow() }()
			if first = socket.next(protocol.TypeRoute); first.Error != nil {
				return first.Error
			}
			return nil
		})
		return *first.Route
	}
	began, before := time.Now(), route()
	n.stop()

	n = s.start("first", "--data-dir", old)
	join.Age = time.Since(began)
	after := route()
	knownbug.Expect(t, "store-gone-back-strands-lessons", func(t testing.TB) {
		if !after.After(before) {
			t.Errorf("a client that has seen %+v ignores %+v", before, after)
		}
	})
}

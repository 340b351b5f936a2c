// Package disktest has what the tests of a disk's checks share with those of a member.
package disktest

import (
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// Lessons has transactions of each kind that deletes, among live keys that are one bit away.
var Lessons = [][]string{
	{layout.Relays + "r0", layout.Relays + "r1", layout.Sweep, layout.Receipts + "0/a"},
	{layout.Rooms + "l0", layout.Assigned + "r0/l0", layout.Assigned + "r1/l0", layout.Handovers + "l0"},
	{layout.Rooms + "l1", layout.Assigned + "r0/l1", layout.Assigned + "r1/l1", layout.Handovers + "l1"},
	{layout.Rooms + "l3", layout.Assigned + "r0/l3", layout.Assigned + "r1/l3"},
	{
		"-" + layout.Assigned + "r1/l1", layout.Rooms + "l1", "-" + layout.Handovers + "l1", layout.Assigned + "r0/l1",
		layout.Rooms + "l3", layout.Assigned + "r0/l3", layout.Assigned + "r1/l3",
	},
	{"-" + layout.Assigned + "r0/l1", "-" + layout.Rooms + "l1", layout.FenceOf(layout.Rooms + "l1")},
	{"-" + layout.Relays + "r1", layout.FenceOf(layout.Relays + "r1")},
	{"-" + layout.Receipts + "0/a"},
}

// FirstLog returns the path of the first file of a data directory's log.
func FirstLog(dir string) string {
	return filepath.Join(datadir.ToWALDir(dir), "0000000000000000-0000000000000000.wal")
}

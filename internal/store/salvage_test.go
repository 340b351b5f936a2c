package store_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	bolt "go.etcd.io/bbolt"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

var flips = flag.Int("flips", 0, "how many random bits in the database's pages salvage is tried on")

// usedDisk is that of a stopped member, on which rooms were made, changed and deleted, and history was dropped.
type usedDisk struct {
	dir   string
	file  []byte
	rooms map[string]int64 // their revisions
	pages map[string][]int // the offsets of those in use, by kind
	root  int              // of the page that lists the buckets
}

func newUsedDisk(t *testing.T, members int) usedDisk {
	c := storetest.NewCluster(t, members)
	s, d := c.Stores[0], usedDisk{dir: c.Dir(0), rooms: map[string]int64{}, pages: map[string][]int{}}
	for i := range 130 {
		r := put(t, s, fmt.Sprint("room", i%100), "", "")
		d.rooms[r.ID] = r.Revision
		if i%13 == 0 {
			must(t, s.Delete(t.Context(), r.ID, func(room.Room) bool { return true }))
			delete(d.rooms, r.ID)
		}
		if i == 40 {
			patiently(t, func() (any, error) { return nil, s.Sweep(t.Context()) })
		}
	}
	stopAll(c)
	var err error
	d.file, err = os.ReadFile(databaseIn(d.dir))
	must(t, err)
	db, err := bolt.Open(databaseIn(d.dir), 0o600, &bolt.Options{ReadOnly: true, PreLoadFreelist: true})
	must(t, err)
	defer db.Close()
	must(t, db.View(func(tx *bolt.Tx) error {
		d.root = int(tx.Cursor().Bucket().Root()) * os.Getpagesize()
		for id := 0; ; id++ {
			page, err := tx.Page(id)
			if page == nil {
				return err
			}
			d.pages[page.Type] = append(d.pages[page.Type], id*os.Getpagesize())
		}
	}))
	return d
}

// salvage spoils a copy of the disk. It returns the rooms that are missing, out of date or back from deletion.
func (d usedDisk) salvage(t *testing.T, spoil func(file []byte)) (wrong, named []string) {
	t.Helper()
	dir, file := t.TempDir(), bytes.Clone(d.file)
	spoil(file)
	must(t, os.CopyFS(dir, os.DirFS(d.dir)))
	must(t, os.WriteFile(databaseIn(dir), file, 0o600))
	rooms, named, err := salvage(t, dir)
	must(t, err)
	for _, r := range rooms {
		if r.Revision != d.rooms[r.ID] {
			wrong = append(wrong, r.ID)
		}
	}
	for id := range d.rooms {
		if !slices.ContainsFunc(rooms, func(r room.Room) bool { return r.ID == id }) {
			wrong = append(wrong, id)
		}
	}
	return wrong, named
}

// leafWith returns the last page in use that holds a text.
func (d usedDisk) leafWith(t *testing.T, text string) (page int) {
	var latest []byte
	for _, at := range d.pages["leaf"] {
		data := d.file[at:][:os.Getpagesize()]
		if first := data[min(16+int(binary.NativeEndian.Uint32(data[20:])), len(data)):]; bytes.Contains(data, []byte(text)) && bytes.Compare(first, latest) > 0 {
			page, latest = at, first
		}
	}
	if page == 0 {
		t.Fatal(text, "is not on the disk")
	}
	return page
}

func TestSalvageGetsPastADamagedPage(t *testing.T) {
	t.Parallel()
	d := newUsedDisk(t, 3)
	leaf, branch := d.leafWith(t, "brightrelay/rooms/room50"), d.pages["branch"][0]
	bit := func(at int, mask byte) func([]byte) { return func(file []byte) { file[at] ^= mask } }
	blank := func(at int) func([]byte) { return func(file []byte) { clear(file[at:][:os.Getpagesize()]) } }
	index := d.root + bytes.Index(d.file[d.root:], []byte("consistent_index")) + len("consistent_index")
	for name, damage := range map[string]struct {
		spoil   func(file []byte)
		mayCost int
	}{
		"a leaf's number":              {bit(leaf, 1), 0},
		"a leaf's kind":                {bit(leaf+8, 1), 0},
		"a leaf's count":               {bit(leaf+10, 1), 0},
		"a record's place":             {bit(leaf+22, 1), 1},
		"a branch's count":             {bit(branch+10, 64), 0},
		"a link":                       {bit(branch+40, 2), 0},
		"the number of the last entry": {bit(index+7, 1), 0},
		"the whole list of buckets":    {blank(d.root), 0},
		"a whole leaf":                 {blank(leaf), 20},
	} {
		t.Run(name, func(t *testing.T) {
			if wrong, named := d.salvage(t, damage.spoil); len(wrong) > damage.mayCost || !strings.Contains(fmt.Sprint(named), "any room") {
				t.Errorf("%v are wrong, and %q is named", wrong, named)
			}
		})
	}
	if wrong, _ := d.salvage(t, func(file []byte) { copy(file, bytes.ReplaceAll(file, []byte("https://127"), []byte("httpq://127"))) }); len(wrong) > 0 {
		t.Errorf("a bit in the members' addresses costs %v", wrong)
	}
	for _, gone := range []string{"room91", "room17"} { // its deletion is lost, so it may be back, but not in silence
		if wrong, named := d.salvage(t, blank(d.leafWith(t, "brightrelay/rooms/"+gone))); !strings.Contains(fmt.Sprint(named), "any room") {
			t.Errorf("without the deletion of %s, %v are wrong, and %q is named", gone, wrong, named)
		}
	}
	used := slices.Concat(d.pages["leaf"], slices.Repeat(append(d.pages["branch"], d.root), 10))
	for range *flips {
		page := used[rand.N(len(used))]
		within := []int{16 + 16*int(d.file[page+10]), len(bytes.TrimRight(d.file[page:][:os.Getpagesize()], "\x00"))} // its form, or all of it
		at, mask := page+rand.N(within[rand.N(2)]), byte(1)<<rand.N(8)
		t.Run(fmt.Sprintf("bit %#x at %#x", mask, at), func(t *testing.T) {
			t.Parallel()
			wrong, named := d.salvage(t, bit(at, mask))
			if t.Logf("%d wrong, %d named", len(wrong), len(named)); len(wrong) > 1 || len(wrong) > 0 && len(named) == 0 {
				t.Errorf("%v are wrong, and %q is named", wrong, named)
			}
		})
	}
}

func salvage(t *testing.T, dir string) (_ []room.Room, badKeys []string, _ error) {
	backup, err := store.Salvage(t.Context(), dir)
	return backup.Rooms, backup.Unreadable, err
}

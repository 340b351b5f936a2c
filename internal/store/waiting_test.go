package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// etcdIn is the part of a data directory that holds no lock.
func etcdIn(dir string) string { return filepath.Join(dir, "store", "etcd") }

func TestTheBestDiskGoesBadWhileItsMemberWaitsForTheOthers(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(dir, earlier string) error{
		"old": func(dir, earlier string) error { return badDisks["old"](etcdIn(dir), etcdIn(earlier)) },
		"damaged with its size and date unchanged": func(dir, _ string) error {
			path := databaseIn(dir)
			was, err := os.Stat(path)
			if err != nil {
				return err
			}
			return errors.Join(os.Truncate(path, 8192), os.Truncate(path, was.Size()), os.Chtimes(path, was.ModTime(), was.ModTime()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, earlier := storetest.NewCluster(t, 3), [3]string{}
			for i := range earlier {
				c.Stop(i)
				earlier[i] = t.TempDir()
				must(t, os.CopyFS(earlier[i], os.DirFS(c.Dir(i))))
			}
			for i := range earlier {
				c.Start(i)
			}
			c.AwaitReady()
			saved := put(t, c.Stores[0], "saved", "", "")
			var best int
			eventually(t, "a leader", func() bool {
				best = slices.IndexFunc(c.Stores, func(s *store.Store) bool { return s.Stats().Leading })
				return best >= 0
			})
			c.AwaitReady() // so that each member has the room
			others := []int{(best + 1) % 3, (best + 2) % 3}
			for _, i := range others {
				c.Stop(i)
			}
			c.Stores[best].ProposeWithoutQuorum(t.Context())
			c.Stop(best)

			c.Start(best)
			awaitWaiting(t, c.Stores[best], "to compare disks")
			must(t, spoil(c.Dir(best), earlier[best]))
			for _, i := range others {
				c.Start(i)
			}
			c.AwaitReady()
			holdsOnly(t, c.Stores[best], saved)
		})
	}
}

func TestDisksThatAreMountedWhileTheirMembersWaitAreNotErased(t *testing.T) {
	t.Parallel()
	c, volumes := storetest.NewCluster(t, 3), [2]string{}
	saved := put(t, c.Stores[0], "saved", "", "")
	c.AwaitReady() // so that each member has the room
	for i := range 3 {
		c.Stop(i)
	}
	must(t, os.RemoveAll(c.Dir(2)))
	for i := range volumes {
		volumes[i] = filepath.Join(t.TempDir(), "volume")
		must(t, os.Rename(etcdIn(c.Dir(i)), volumes[i]))
		c.Start(i)
	}
	for i, volume := range volumes {
		awaitWaiting(t, c.Stores[i], "waiting for [n2]")
		must(t, os.Rename(volume, etcdIn(c.Dir(i))))
	}
	c.Start(2)
	c.AwaitReady()
	holdsOnly(t, c.Stores[2], saved)
}

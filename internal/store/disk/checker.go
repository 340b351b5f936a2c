package disk

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/store/child"
)

// A loop among the pages makes bbolt grow its stack or its heap without end. Checking a
// healthy file takes a few calls' depth, and some tens of bytes for each page and each key.
const (
	checkerStack = 1 << 20
	checkerHeap  = 64 << 20 // plus a quarter of the file
)

// lockTimeout is how long a file that was free a moment ago may stay locked.
const lockTimeout = 5 * time.Second

const checkerRole = "brightrelay: store checker"

func init() { child.Register(checkerRole, runChecker) }

// ErrNotChecked says nothing about the file.
var ErrNotChecked = errors.New("the database could not be checked")

// ReadDatabase checks the whole of a file that is not in use, to find damage now and not after other
// members have copied it. bbolt can crash on a bad file, so this takes a process of its own.
// With a badRecordsError, the database is returned too.
func ReadDatabase(path string) (db Database, err error) {
	runtime.LockOSThread() // the child dies with the thread that started it
	defer runtime.UnlockOSThread()
	output, err := child.Command(context.Background(), checkerRole, path).Output()
	// A signal comes from outside. Go's own crashes end with a status.
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		reason, _, _ := bytes.Cut(exit.Stderr, []byte("\n"))
		return db, fmt.Errorf("%s cannot be read: %.300s", path, reason)
	}
	if err := errors.Join(err, json.Unmarshal(output, &db)); err != nil {
		return db, fmt.Errorf("%w: %w", ErrNotChecked, err)
	}
	if db.Bad != nil {
		return db, fmt.Errorf("%s: %w", path, db.Bad)
	}
	return db, nil
}

func runChecker() {
	fail := func(err error) {
		fmt.Fprintf(os.Stderr, "%.300s\n", err)
		os.Exit(1)
	}
	path, err := withoutLock(os.Args[1])
	if err != nil {
		return // with no verdict, since the file may be healthy
	}
	file, err := os.Stat(path)
	if err != nil {
		fail(err)
	}
	debug.SetMaxStack(checkerStack)
	heap := checkerHeap + file.Size()/4
	debug.SetMemoryLimit(heap / 2) // so that garbage does not count
	go func() {
		var memory runtime.MemStats
		for ; int64(memory.HeapAlloc) < heap; time.Sleep(10 * time.Millisecond) {
			runtime.ReadMemStats(&memory)
		}
		fail(errors.New("its pages form a loop"))
	}()
	db := Database{history: newHistory()}
	if err := walkDatabase(path, db.note); err != nil {
		fail(err)
	}
	if err := db.finish(); err != nil {
		fail(err)
	}
	_ = json.NewEncoder(os.Stdout).Encode(db)
}

// withoutLock returns the path, or that of a copy if the file is locked. A member that was killed keeps its lock while
// its write hangs. bbolt would not open the file, and the only disk with a change could pass for damaged.
func withoutLock(path string) (string, error) {
	if file, err := os.Open(path); err == nil { // otherwise the check meets the same error
		defer file.Close()
		if errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK) {
			return copyToMemory(file)
		}
	}
	return path, nil
}

func walkDatabase(path string, visit func(bucket, key, value []byte) error) error {
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, PreLoadFreelist: true, Timeout: lockTimeout})
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(func(tx *bolt.Tx) error {
		if err := <-tx.Check(); err != nil {
			return err
		}
		if err := checkCounts(tx); err != nil {
			return err
		}
		return tx.ForEach(func(name []byte, bucket *bolt.Bucket) error {
			return bucket.ForEach(func(key, value []byte) error { return visit(name, key, value) })
		})
	})
}

// checkCounts finds the one fault that passes both bbolt's check and the checksums: a page that
// counts too few elements, and so hides records. The first key must lie just behind the last element.
func checkCounts(tx *bolt.Tx) error {
	firstOffsetAt := map[string]int64{"branch": 16, "leaf": 20}
	file, err := os.Open(tx.DB().Path())
	if err != nil {
		return err
	}
	defer file.Close()
	for id := 0; ; id++ {
		page, err := tx.Page(id)
		if page == nil {
			return err
		}
		if at, used := firstOffsetAt[page.Type]; used {
			var offset [4]byte
			if _, err := file.ReadAt(offset[:], int64(id)*int64(tx.DB().Info().PageSize)+at); err != nil {
				return err
			}
			if int(binary.NativeEndian.Uint32(offset[:])) != page.Count*elementSize {
				return fmt.Errorf("page %d has a wrong count", id)
			}
			id += page.OverflowCount
		}
	}
}

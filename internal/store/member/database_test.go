package member

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/brightbay/brightrelay/internal/store/checksum"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// usedDatabase returns the file of a member that has taken writes of each kind, and has an alarm.
func usedDatabase(ctx context.Context, dir string) []byte {
	config := must(etcdConfig("n0", map[string]string{"n0": "127.0.0.1:0"}, dir, newZap(slog.New(slog.DiscardHandler))))
	config.UnsafeNoFsync = true
	etcd := must(etcdserver.NewServer(config))
	etcd.Start()
	<-etcd.ReadyNotify()
	for i := range 150 {
		key := fmt.Appendf(nil, "rooms/%d", i%40)
		must(etcd.Put(ctx, &pb.PutRequest{Key: key, Value: checksum.Add(key, fmt.Appendf(nil, `{"name":%q}`, strings.Repeat("ü", i*i%700)))}))
		must(etcd.Put(ctx, &pb.PutRequest{Key: fmt.Appendf(nil, "receipts/%d", i)}))
		if i%7 == 0 {
			must(etcd.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: key}))
		}
	}
	must(etcd.Compact(ctx, &pb.CompactionRequest{Revision: 100, Physical: true}))
	must(etcd.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: 1 << 63}))
	etcd.Stop()
	return must(os.ReadFile(datadir.ToBackendFileName(dataDir(dir))))
}

// contents opens a file as etcd does, which panics if its keys are out of order.
func contents(path string) string {
	file := must(bolt.Open(path, 0o600, &bolt.Options{NoFreelistSync: true}))
	defer file.Close()
	var all strings.Builder
	return must(&all, file.View(func(tx *bolt.Tx) error {
		return tx.ForEach(func(bucket []byte, b *bolt.Bucket) error {
			return b.ForEach(func(key, value []byte) error {
				_, err := fmt.Fprintf(&all, "%s %s %s\n", bucket, key, value)
				return err
			})
		})
	})).String()
}

func TestABadSectorIsFoundOrHarmless(t *testing.T) {
	const sector = 512
	sound, path := usedDatabase(t.Context(), t.TempDir()), filepath.Join(t.TempDir(), "db")
	sound = sound[:len(bytes.TrimRight(sound, "\x00"))/os.Getpagesize()*os.Getpagesize()+os.Getpagesize()]
	read := func(file []byte) error {
		if err := os.WriteFile(path, file, 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := readDatabase(path)
		return err
	}
	if err := read(sound); err != nil {
		t.Fatal(err)
	}
	want, noise := contents(path), rand.NewChaCha8([32]byte{})
	for name, spoil := range map[string]func([]byte){"garbled": func(b []byte) { _, _ = noise.Read(b) }, "zeroed": func(b []byte) { clear(b) }} {
		// bbolt has checksums for its first two pages. Without one it is a commit behind, which the log makes up.
		for at := 2 * os.Getpagesize(); at < len(sound); at += sector {
			file := bytes.Clone(sound)
			spoil(file[at:][:sector])
			if read(file) == nil && contents(path) != want {
				t.Errorf("a %s sector at %d changed the contents unnoticed", name, at)
			}
		}
	}
}

// Offsets, sizes and counts steer the walk, so no value of theirs may crash it or lose a record.
func TestAFlippedBitInTheFormOfAPageIsFoundOrHarmless(t *testing.T) {
	sound, path := usedDatabase(t.Context(), t.TempDir()), filepath.Join(t.TempDir(), "db")
	file := must(os.Create(path))
	defer file.Close()
	must(file.Write(sound))
	records := func() (all []byte, err error) {
		err = walkDatabase(path, func(bucket, key, value []byte) error {
			all = append(append(append(all, bucket...), key...), value...)
			return (&database{}).note(bucket, key, value)
		})
		return all, err
	}
	want := must(records())
	for page := 2 * os.Getpagesize(); page < len(bytes.TrimRight(sound, "\x00")); page += os.Getpagesize() {
		for at := page; at < page+pageHeaderSize+elementSize; at++ {
			must(file.WriteAt([]byte{sound[at] ^ 1<<(page/os.Getpagesize()%8)}, int64(at)))
			if got, err := records(); err == nil && !bytes.Equal(got, want) {
				t.Errorf("a flipped bit at %d changed the contents unnoticed", at)
			}
			must(file.WriteAt(sound[at:][:1], int64(at)))
		}
	}
}

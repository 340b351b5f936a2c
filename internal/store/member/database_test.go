package member

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/disk"

	bolt "go.etcd.io/bbolt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/store/disk/disktest"
	"github.com/brightbay/brightrelay/internal/store/layout"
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
	config.BackendBatchInterval = time.Hour // so that what each page holds does not depend on the machine's speed
	etcd := must(etcdserver.NewServer(config))
	etcd.Start()
	<-etcd.ReadyNotify()
	for i := range 150 {
		key := fmt.Appendf(nil, "rooms/%d", i%40)
		must(etcd.Put(ctx, &pb.PutRequest{Key: key, Value: checksum.Add(key, fmt.Appendf(nil, `{"name":%q}`, strings.Repeat("ü", i*i%700)))}))
		must(etcd.Put(ctx, &pb.PutRequest{Key: fmt.Appendf(nil, "%s%d", layout.Receipts, i)}))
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

// Each case takes a process, so a run tries a fresh sample of them.
var sample = flag.Int("sample", 40, "how many kinds and places of damage each test tries")

// damage spoils a copy of a sound file.
type damage struct {
	name  string
	spoil func(file []byte)
}

// wantFoundOrHarmless makes the cases for each page but the first two. bbolt has checksums
// for those. Without one it is a commit behind, which the log makes up.
func wantFoundOrHarmless(t *testing.T, casesAt func(page int) []damage) {
	t.Parallel()
	sound, path := usedDatabase(t.Context(), t.TempDir()), filepath.Join(t.TempDir(), "db")
	size := os.Getpagesize()
	sound = sound[:len(bytes.TrimRight(sound, "\x00"))/size*size+size]
	read := func(file []byte) error {
		_, err := disk.ReadDatabase(must(path, os.WriteFile(path, file, 0o600)))
		if errors.Is(err, disk.ErrNotChecked) {
			t.Fatal(err)
		}
		return err
	}
	if err := read(sound); err != nil {
		t.Fatal(err)
	}
	want := contents(path)
	var cases []damage
	for page := 2 * size; page < len(sound); page += size {
		cases = append(cases, casesAt(page)...)
	}
	t.Logf("%d cases", len(cases))
	for _, i := range rand.Perm(len(cases))[:min(*sample, len(cases))] {
		file := bytes.Clone(sound)
		cases[i].spoil(file)
		if read(file) == nil && contents(path) != want {
			t.Errorf("%s changed the contents unnoticed", cases[i].name)
		}
	}
}

func TestABadSectorIsFoundOrHarmless(t *testing.T) {
	const sector = 512
	wantFoundOrHarmless(t, func(page int) (cases []damage) {
		for at := page; at < page+os.Getpagesize(); at += sector {
			cases = append(cases,
				damage{fmt.Sprint("a zeroed sector at ", at), func(file []byte) { clear(file[at:][:sector]) }},
				damage{fmt.Sprint("a garbled sector at ", at), func(file []byte) {
					_, _ = rand.NewChaCha8([32]byte{byte(at / sector), byte(at / sector >> 8)}).Read(file[at:][:sector])
				}})
		}
		return cases
	})
}

func flip(at, bit int) damage {
	return damage{fmt.Sprintf("a flip of bit %d at %d", bit, at), func(file []byte) { file[at] ^= 1 << bit }}
}

// A page's header and first element hold the offsets, sizes and counts that steer bbolt.
func TestAFlippedBitInTheFormOfAPageIsFoundOrHarmless(t *testing.T) {
	wantFoundOrHarmless(t, func(page int) (cases []damage) {
		for at := page; at < page+32; at++ {
			cases = append(cases, flip(at, page/os.Getpagesize()%8))
		}
		return cases
	})
}

func TestAPageThatCountsTooFewRecordsIsFound(t *testing.T) {
	const countAt = 10
	wantFoundOrHarmless(t, func(page int) []damage {
		return []damage{
			{fmt.Sprint("one fewer at ", page), func(file []byte) { file[page+countAt]-- }},
			{fmt.Sprint("none at ", page), func(file []byte) { file[page+countAt] = 0 }},
		}
	})
}

// That key comes last in its page, so a bad sector can hit it alone, and four random bytes may pass for a name.
func TestAGarbledNameOfTheTermIsFound(t *testing.T) {
	t.Parallel()
	file := bytes.ReplaceAll(usedDatabase(t.Context(), t.TempDir()), []byte("term\x00"), []byte("ward\x00"))
	path := filepath.Join(t.TempDir(), "db")
	if _, err := disk.ReadDatabase(must(path, os.WriteFile(path, file, 0o600))); !strings.Contains(fmt.Sprint(err), "no term") {
		t.Errorf("got %v", err)
	}
}

// bbolt's own check passes over a small bucket, which lies inside its parent's page.
func TestABucketThatLeadsToItselfIsFound(t *testing.T) {
	t.Parallel()
	file, name := usedDatabase(t.Context(), t.TempDir()), []byte("cluster\x00\x00\x00\x00")
	for rest := file; bytes.Contains(rest, name); {
		rest = rest[bytes.Index(rest, name)+len("cluster"):]
		clear(rest[16:48]) // its page's header and first element
	}
	path := filepath.Join(t.TempDir(), "db")
	if _, err := disk.ReadDatabase(must(path, os.WriteFile(path, file, 0o600))); !strings.Contains(fmt.Sprint(err), "cannot be read") {
		t.Errorf("got %v", err)
	} else {
		t.Log(err)
	}
}

func TestDamageThatNoChecksumCoversIsFound(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	etcd := startBare(dir, new(guard).stand)
	for _, keys := range disktest.Lessons {
		write(t.Context(), etcd, keys...)
	}
	must(etcd.Compact(t.Context(), &pb.CompactionRequest{Revision: 2, Physical: true}))
	etcd.Stop()
	sound := datadir.ToBackendFileName(dataDir(dir))
	must(disk.ReadDatabase(sound))
	const metaCount = -5*16 - 6 // from the first of its bucket's five keys
	for name, c := range map[string]struct {
		text   string
		offset int
		bits   []int
	}{
		"a deletion's key":        {"t\x0a\x14" + layout.Rooms + "l1", 22, []int{0}},
		"the sweep's key":         {layout.Sweep, len(layout.Sweep) - 1, []int{0}},
		"the compaction's number": {"scheduledCompactRev", len("scheduledCompactRev") + 6, []int{0}},
		"a member's ID":           {`"voters":[`, len(`"voters":[`) + 3, []int{0}},
		"the last entry's number": {"consistent_index", len("consistent_index") + 7, []int{0}},
		"etcd's own count":        {"confState", metaCount, []int{0, 2}},
	} {
		path := filepath.Join(t.TempDir(), "db")
		must(0, os.WriteFile(path, must(os.ReadFile(sound)), 0o600))
		for _, bit := range c.bits {
			flipAt(path, placesOf(path, c.text), c.offset, bit)
		}
		if _, err := disk.ReadDatabase(path); err == nil || errors.Is(err, disk.ErrNotChecked) {
			t.Errorf("damage to %s: %v", name, err)
		} else {
			t.Log(name, err)
		}
	}
}

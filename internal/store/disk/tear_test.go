package disk

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/brightbay/brightrelay/internal/store/disk/disktest"
)

// sampleLog has one write for each of its entries, but for the last five, which share one.
type sampleLog struct {
	dir, path string
	sound     []byte
	ends      []int // of each write
}

const sampleEntries = 25

func newSampleLog(t *testing.T) *sampleLog {
	l := &sampleLog{dir: t.TempDir()}
	writer := must(wal.Create(zap.NewNop(), datadir.ToWALDir(l.dir), []byte{8, 1}))
	l.path = disktest.FirstLog(l.dir)
	var entries []*raftpb.Entry
	for i := uint64(1); i <= sampleEntries; i++ {
		entries = append(entries, &raftpb.Entry{Term: new(uint64(2)), Index: new(i), Data: bytes.Repeat([]byte("x"), int(200+i*13))})
		if i <= sampleEntries-5 || i == sampleEntries {
			must(0, writer.Save(&raftpb.HardState{Term: new(uint64(2)), Commit: new(entries[0].GetIndex() - 1)}, entries))
			end, _, _, _ := readToEnd(l.path)
			entries, l.ends = nil, append(l.ends, end)
		}
	}
	must(0, writer.Close())
	l.sound = must(os.ReadFile(l.path))[:l.ends[len(l.ends)-1]+8*sectorSize]
	return l
}

// read returns how many entries are left, or why the log counts as damaged.
func (l *sampleLog) read(spoil func(file []byte)) (int, error) {
	file := bytes.Clone(l.sound)
	spoil(file)
	must(0, os.WriteFile(l.path, file, 0o600))
	log, err := ReadLog(l.dir, AnyIndex)
	if err != nil {
		return 0, err
	}
	return len(log.Entries), checkLogEnd(l.dir)
}

func TestNoFlippedBitInALengthCutsTheLogUnnoticed(t *testing.T) {
	t.Parallel()
	l := newSampleLog(t)
	if n, err := l.read(func([]byte) {}); n != sampleEntries || err != nil {
		t.Fatal(n, err)
	}
	for _, at := range l.ends[len(l.ends)-9 : len(l.ends)-1] { // there is each size of padding among them
		for bit := range 8 * frameAlign {
			if n, err := l.read(func(file []byte) { file[at+bit/8] ^= 1 << (bit % 8) }); err == nil && n < sampleEntries {
				t.Errorf("bit %d of the length at %d leaves %d entries", bit, at, n)
			}
		}
	}
}

func TestAZeroedSectorBeforeLaterWritesIsDamage(t *testing.T) {
	t.Parallel()
	l := newSampleLog(t)
	for at := sectorSize; at+sectorSize < l.ends[len(l.ends)-4]; at += sectorSize {
		if n, err := l.read(func(file []byte) { clear(file[at:][:sectorSize]) }); err == nil {
			t.Errorf("the sector at %d leaves %d entries", at, n)
		}
	}
}

// A power loss keeps any of the sectors of the last write.
func TestATornLastWriteIsNoDamage(t *testing.T) {
	t.Parallel()
	l := newSampleLog(t)
	from, to := l.ends[len(l.ends)-2], l.ends[len(l.ends)-1]
	first, count := from/sectorSize, (to-1)/sectorSize-from/sectorSize+1
	for lost := range 1 << count {
		n, err := l.read(func(file []byte) {
			for i := range count {
				if at := (first + i) * sectorSize; lost>>i&1 == 1 {
					clear(file[max(at, from) : at+sectorSize])
				}
			}
		})
		if errors.Is(err, errLogCut) || err == nil && n < sampleEntries-5 {
			t.Errorf("without the sectors %b: %d entries, %v", lost, n, err)
		}
	}
}

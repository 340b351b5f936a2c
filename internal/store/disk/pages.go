package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"io"
	"math"
	"os"
	"slices"
)

// bbolt gives up on a file with one bad page, so salvage reads the pages itself. It follows only
// the links of a commit's tree, since the file's free pages hold rooms that were deleted long ago.

const (
	pageHeaderSize, elementSize = 16, 16
	bucketHeaderSize            = 16
	branchFlag, leafFlag        = 1, 2
	firstTreePage               = 2
	// maxElementBytes is above the largest write that etcd takes.
	maxElementBytes = 4 << 20
)

// commit is what one of the file's first two pages says.
type commit struct {
	_        [pageHeaderSize + 8]byte
	PageSize uint32
	_        uint32
	Root     uint64
	_        [2]uint64
	Pages    uint64
	Number   uint64
	Sum      uint64
}

// commitsIn returns those of the last two that match their checksums, the later first.
func commitsIn(file io.ReaderAt) (commits []commit) {
	pageSize := os.Getpagesize()
	for i := range firstTreePage {
		var c commit
		data, sum := bytesAt(file, int64(i*pageSize), binary.Size(c)), fnv.New64a()
		sum.Write(data[pageHeaderSize : len(data)-sum.Size()])
		if _, err := binary.Decode(data, binary.NativeEndian, &c); err == nil && c.Sum == sum.Sum64() {
			commits, pageSize = append(commits, c), int(c.PageSize)
		}
	}
	slices.SortFunc(commits, func(a, b commit) int { return cmp.Compare(b.Number, a.Number) })
	return commits
}

// bytesAt gives zeros for what cannot be read.
func bytesAt(file io.ReaderAt, at int64, size int) []byte {
	data := make([]byte, size)
	_, _ = file.ReadAt(data, at)
	return data
}

// element is a record of a leaf, or a link of a branch.
type element struct {
	at, keySize, valueSize int64 // at counts from the page's start
	child                  uint64
}

type page struct {
	data     io.ReaderAt
	isBranch bool
	elements []element
	// Keys and values lie end to end behind the elements, so each element bears out the one before it.
	agreeing, flaws int
}

// parsePage does not trust the header. It takes the kind and the count that the page's elements bear out best.
func parsePage(data io.ReaderAt) page {
	header := bytesAt(data, 0, pageHeaderSize)
	flags, stated := binary.NativeEndian.Uint16(header[8:]), int(binary.NativeEndian.Uint16(header[10:]))
	best := pageAs(data, flags == branchFlag, stated)
	if best.flaws == 0 && stated > 0 && (flags == branchFlag || flags == leafFlag) {
		return best
	}
	for _, isBranch := range []bool{false, true} {
		implied := (pageAs(data, isBranch, 1).elements[0].at - pageHeaderSize) / elementSize
		for _, count := range []int{stated, int(min(implied, math.MaxUint16))} {
			if other := pageAs(data, isBranch, count); other.agreeing-other.flaws > best.agreeing-best.flaws {
				best = other
			}
		}
	}
	best.flaws++
	return best
}

func pageAs(data io.ReaderAt, isBranch bool, count int) page {
	p := page{data: data, isBranch: isBranch}
	next := int64(pageHeaderSize + count*elementSize)
	for raw := range slices.Chunk(bytesAt(data, pageHeaderSize, count*elementSize), elementSize) {
		word := func(i int) int64 { return int64(binary.NativeEndian.Uint32(raw[4*i:])) }
		e := element{at: word(1), keySize: word(2), valueSize: word(3)}
		if isBranch {
			e = element{at: word(0), keySize: word(1), child: binary.NativeEndian.Uint64(raw[8:])}
		}
		if e.at += int64(pageHeaderSize + len(p.elements)*elementSize); e.at == next && e.keySize > 0 {
			p.agreeing++
		} else {
			p.flaws++
		}
		p.elements, next = append(p.elements, e), e.at+e.keySize+e.valueSize
	}
	return p
}

// contents are empty if the element's sizes cannot be true.
func (p page) contents(e element) (key, value []byte) {
	if e.keySize+e.valueSize > maxElementBytes {
		return nil, nil
	}
	data := bytesAt(p.data, e.at, int(e.keySize+e.valueSize))
	return data[:e.keySize], data[e.keySize:]
}

func (p page) beginsWith(key []byte) bool {
	if len(p.elements) == 0 {
		return false
	}
	first, _ := p.contents(p.elements[0])
	return bytes.Equal(first, key)
}

// tree reads one commit, once.
type tree struct {
	commit
	file  io.ReaderAt
	seen  map[uint64]bool
	flaws int
}

func newTree(file io.ReaderAt, c commit) *tree {
	return &tree{commit: c, file: file, seen: map[uint64]bool{}}
}

// page is empty for a number that no link can have.
func (t *tree) page(id uint64) page {
	if id < firstTreePage || id >= t.Pages || t.seen[id] {
		return page{flaws: 1}
	}
	return parsePage(io.NewSectionReader(t.file, int64(id)*int64(t.PageSize), math.MaxInt32))
}

// follow goes by the key that a link shares with its page, if a bit of the link's number is wrong.
func (t *tree) follow(id uint64, key []byte) page {
	p := t.page(id)
	if key != nil && !p.beginsWith(key) {
		t.flaws++
		for bit := uint64(1); bit != 0; bit <<= 1 {
			if other := t.page(id ^ bit); other.flaws == 0 && other.beginsWith(key) {
				id, p = id^bit, other
				break
			}
		}
	}
	t.seen[id] = true
	return p
}

func (t *tree) walk(p page, visit func(key, value []byte)) {
	t.flaws += p.flaws
	for _, e := range p.elements {
		if key, value := p.contents(e); p.isBranch {
			t.walk(t.follow(e.child, key), visit)
		} else {
			visit(key, value)
		}
	}
}

// buckets returns the first page of each, by name. A small bucket's page lies in its record.
func (t *tree) buckets() map[string]page {
	buckets := map[string]page{}
	t.walk(t.follow(t.Root, nil), func(name, record []byte) {
		if len(record) < bucketHeaderSize {
			return
		}
		if root := binary.NativeEndian.Uint64(record); root != 0 {
			buckets[string(name)] = t.page(root)
		} else {
			buckets[string(name)] = parsePage(bytes.NewReader(record[bucketHeaderSize:]))
		}
	})
	return buckets
}

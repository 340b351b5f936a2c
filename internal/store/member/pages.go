package member

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime/debug"

	bolt "go.etcd.io/bbolt"
)

// The layout of a bbolt file. A page has a header, then its elements, then their keys and values in the same order.
const (
	pageHeaderSize   = 16 // number (8), kind (2), count of elements (2), further pages (4)
	elementSize      = 16 // of a branch: offset, key size, page (8); of a leaf: flags, offset, key size, value size
	bucketHeaderSize = 16 // root page (8), sequence (8). With no root, its one leaf follows.
	branchKind       = 1
	leafKind         = 2
	bucketFlag       = 1
	// maxDepth ends a loop of branches. A full store is about five deep.
	maxDepth = 32
)

var errGarbled = errors.New("its form is garbled")

// pages reads a bbolt file that may be damaged. bbolt itself follows offsets with unsafe
// pointers, so a bad one can make it loop, or crash the garbage collector.
type pages struct {
	file           *os.File
	pageSize, used uint64
}

// entry is an element of either kind of page.
type entry struct {
	key, value []byte
	flags      uint32
	child      uint64
}

// walkDatabase visits each record in order, in a file that is not in use.
func walkDatabase(path string, visit func(bucket, key, value []byte) error) (err error) {
	// bbolt takes the lock and reads the first two pages, which have checksums. It maps them, so a read error is a fault.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil {
			err = fmt.Errorf("%v", fault)
		}
	}()
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: statusTimeout})
	if err != nil {
		return err
	}
	defer db.Close()
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return db.View(func(tx *bolt.Tx) error {
		p := pages{file: file, pageSize: uint64(db.Info().PageSize)}
		p.used = uint64(tx.Size()) / p.pageSize
		return p.walk(uint64(tx.Cursor().Bucket().Root()), nil, nil, 0, func(bucket entry) error {
			return p.walkBucket(bucket, visit)
		})
	})
}

func (p pages) walkBucket(bucket entry, visit func(bucket, key, value []byte) error) error {
	if bucket.flags != bucketFlag || len(bucket.value) < bucketHeaderSize {
		return errGarbled
	}
	visitRecord := func(e entry) error {
		if e.flags != 0 { // etcd nests no buckets
			return errGarbled
		}
		return visit(bucket.key, e.key, e.value)
	}
	if root := binary.NativeEndian.Uint64(bucket.value); root != 0 {
		return p.walk(root, nil, nil, 0, visitRecord)
	}
	return p.walkPage(bucket.value[bucketHeaderSize:], nil, nil, maxDepth, visitRecord)
}

// walk visits the leaves under a page, whose keys must be at least from, and under to if that is set.
func (p pages) walk(number uint64, from, to []byte, depth int, visit func(entry) error) error {
	page, err := p.read(number)
	if err == nil {
		err = p.walkPage(page, from, to, depth, visit)
	}
	if err != nil {
		return fmt.Errorf("page %d: %w", number, err)
	}
	return nil
}

func (p pages) walkPage(page, from, to []byte, depth int, visit func(entry) error) error {
	entries, isLeaf, spare := parsePage(page)
	if spare < 0 || uint64(spare) > p.pageSize || !isLeaf && (depth == maxDepth || len(entries) == 0) {
		return errGarbled
	}
	for i, e := range entries {
		next := to
		if i+1 < len(entries) {
			next = entries[i+1].key
		}
		var err error
		switch {
		case len(e.key) == 0 || bytes.Compare(e.key, from) < 0 || next != nil && bytes.Compare(e.key, next) >= 0:
			err = fmt.Errorf("key %.32x is out of order", e.key)
		case isLeaf:
			err = visit(e)
		default:
			err = p.walk(e.child, e.key, next, depth+1, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// read returns a page, with the further ones that it runs on into.
func (p pages) read(number uint64) ([]byte, error) {
	if number >= p.used {
		return nil, errGarbled
	}
	page, at := make([]byte, p.pageSize), int64(number*p.pageSize)
	if _, err := p.file.ReadAt(page, at); err != nil {
		return nil, err
	}
	further := uint64(binary.NativeEndian.Uint32(page[12:]))
	if binary.NativeEndian.Uint64(page) != number || number+further >= p.used {
		return nil, errGarbled
	}
	page = append(page, make([]byte, further*p.pageSize)...)
	_, err := p.file.ReadAt(page[p.pageSize:], at+int64(p.pageSize))
	return page, err
}

// parsePage also returns how many bytes are left over, which is negative if the page is malformed.
func parsePage(page []byte) (entries []entry, isLeaf bool, spare int) {
	if len(page) < pageHeaderSize {
		return nil, false, -1
	}
	kind, count := binary.NativeEndian.Uint16(page[8:]), int(binary.NativeEndian.Uint16(page[10:]))
	end := pageHeaderSize + count*elementSize
	if kind != leafKind && kind != branchKind || end > len(page) {
		return nil, false, -1
	}
	if count == 0 && len(bytes.Trim(page[end:], "\x00")) > 0 { // any other wrong count moves the first key
		return nil, false, -1
	}
	entries = make([]entry, count)
	for i := range entries {
		e, at := &entries[i], pageHeaderSize+i*elementSize
		word := func(n int) int { return int(binary.NativeEndian.Uint32(page[at+4*n:])) }
		offset, keySize, valueSize := word(0), word(1), 0
		if kind == leafKind {
			e.flags, offset, keySize, valueSize = uint32(word(0)), word(1), word(2), word(3)
		} else {
			e.child = binary.NativeEndian.Uint64(page[at+8:])
		}
		if at+offset != end || end+keySize+valueSize > len(page) {
			return nil, false, -1
		}
		e.key, e.value = page[end:][:keySize], page[end+keySize:][:valueSize]
		end += keySize + valueSize
	}
	return entries, kind == leafKind, len(page) - end
}

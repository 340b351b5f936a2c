package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// A frame of the log is a length, a record, and padding to the next multiple of the length's size. The length has no checksum.
const (
	frameAlign = 8
	sectorSize = 512
	typeTag    = 1 << 3 // a record's first byte
)

// errLogCut says that the log holds more than can be read of it.
var errLogCut = errors.New("the log is damaged before its end")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checkLogEnd tells damage from a torn write. etcd takes a wrong length or a zeroed sector for the
// end of its log, and cuts off the rest. But a power loss can spoil only the last write, and only by whole sectors.
func checkLogEnd(dir string) error {
	paths, err := filepath.Glob(filepath.Join(datadir.ToWALDir(dir), "*.wal"))
	for i, path := range paths {
		end, sum, isClean, err := readToEnd(path)
		if err != nil {
			return err
		}
		data, err := readWritten(path)
		if err != nil {
			return err
		}
		if isLast := i == len(paths)-1; !isLast && !isClean || hasWholeNext(data, end, sum) || hasLaterWrite(data[min(end/frameAlign*frameAlign, len(data)):]) {
			return fmt.Errorf("%w: %s, at byte %d", errLogCut, path, end)
		}
	}
	return err
}

// readWritten leaves out most of the zeros at a file's end, which is allocated far ahead.
// After a bad sector, it returns what came before with the error.
func readWritten(path string) (data []byte, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	const blockSize = 64 << 10
	block, zeros := make([]byte, blockSize), make([]byte, blockSize)
	for at := 0; ; at += blockSize {
		n, err := file.ReadAt(block, int64(at))
		if !bytes.Equal(block[:n], zeros[:n]) || len(data) == at && at > 0 && !bytes.Equal(data[at-blockSize:], zeros) { // a record may end in zeros
			data = append(append(data, make([]byte, at-len(data))...), block[:n]...)
		}
		if errors.Is(err, io.EOF) {
			return data, nil
		} else if err != nil {
			return data, err
		}
	}
}

// readToEnd returns where etcd stops reading a file, and the checksum so far.
func readToEnd(path string) (end int, sum uint32, isClean bool, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, 0, false, err
	}
	defer file.Close()
	decoder := wal.NewDecoder(fileutil.NewFileReader(file))
	var record walpb.Record
	for err = decoder.Decode(&record); err == nil; err = decoder.Decode(&record) {
		if sum = record.GetCrc(); record.GetType() == wal.CrcType {
			decoder.UpdateCRC(sum)
		}
	}
	return int(decoder.LastOffset()), sum, errors.Is(err, io.EOF), nil
}

// hasWholeNext reports whether the next record is all there, so that only a length is wrong.
// A wrong padding leaves the end up to seven bytes off.
func hasWholeNext(data []byte, end int, sum uint32) bool {
	for _, at := range []int{end / frameAlign * frameAlign, (end + frameAlign - 1) / frameAlign * frameAlign} {
		content := at + frameAlign
		if content > len(data) || content%sectorSize == 0 && binary.LittleEndian.Uint64(data[at:]) == 0 { // its sector was not written
			continue
		}
		if follows(recordAt(data[content:]), sum) {
			return true
		}
	}
	return false
}

// hasLaterWrite looks past a gap for the start of a later write, before which all was synced.
// One write is some entries and then a state, so that is a run of an entry, a state and any record.
func hasLaterWrite(data []byte) bool {
	var before, last *walpb.Record
	for record := range recordsIn(data) {
		if last == nil || !follows(record, last.GetCrc()) {
			last = nil
		} else if last.GetType() == wal.StateType && before.GetType() == wal.EntryType {
			return true
		}
		before, last = last, record
	}
	return false
}

// recordsIn goes by the form of each record, and not by the lengths. Only its checksum shows that one is true.
// It does not look inside a true one, since a transaction's comparison has that form too.
func recordsIn(data []byte) iter.Seq[*walpb.Record] {
	return func(yield func(*walpb.Record) bool) {
		var sum uint32
		for at := frameAlign; at < len(data); at += frameAlign {
			record := recordAt(data[at:])
			if record == nil {
				continue
			}
			if !yield(record) {
				return
			}
			if follows(record, sum) {
				at += (proto.Size(record) - 1) / frameAlign * frameAlign
			}
			sum = record.GetCrc()
		}
	}
}

// recordAt reads a record by its own fields, which are a type, a checksum and the data. It returns nil if there is none.
func recordAt(data []byte) *walpb.Record {
	if len(data) == 0 || data[0] != typeTag {
		return nil
	}
	var size int
	for want := range protowire.Number(3) {
		number, _, n := protowire.ConsumeField(data[size:])
		if want == 2 && number != 3 { // the sum that begins a file has no data
			break
		} else if n < 0 || number != want+1 {
			return nil
		}
		size += n
	}
	record := &walpb.Record{}
	if proto.Unmarshal(data[:size], record) != nil {
		return nil
	}
	return record
}

// follows reports whether a record's checksum continues the given one.
func follows(record *walpb.Record, sum uint32) bool {
	return len(record.GetData()) > 0 && crc32.Update(sum, castagnoli, record.Data) == record.GetCrc()
}

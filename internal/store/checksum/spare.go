package checksum

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"io"
	"sync"
)

// An object that nothing can make again carries a spare: a compressed copy, as a field that other readers pass over.
// The object and the spare each have a sum of their own, so either is enough.

const (
	spareOpening = `,"spare":"`
	// gzipOpening is how every spare starts, in base64. It is found even if the field's name is damaged.
	gzipOpening = "H4sIAAAA"
)

// compressors are kept, since each takes about a megabyte.
var compressors = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}

// WithSpare returns a copy of an object, which must have a field, with its spare.
func WithSpare(object []byte) []byte {
	var packed bytes.Buffer
	compressor := compressors.Get().(*gzip.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(&packed)
	_, _ = compressor.Write(object) // a buffer takes all
	_ = compressor.Close()
	summed := Add(nil, object)
	return append(base64.StdEncoding.AppendEncode(append(summed[:len(summed)-1], spareOpening...), packed.Bytes()), closing...)
}

// Recover returns the object of a damaged record, if either it or its spare is whole.
func Recover(record []byte) (object []byte, ok bool) {
	if at := bytes.Index(record, []byte(opening)); at >= 0 {
		tail := appendTail(nil, nil, record[:at])
		if bytes.HasPrefix(record[at:], tail[:len(tail)-len(closing)]) {
			return append(record[:at:at], '}'), true
		}
	}
	text, _, _ := bytes.Cut(record[max(0, bytes.LastIndex(record, []byte(gzipOpening))):], []byte(`"`))
	spare, err := gzip.NewReader(base64.NewDecoder(base64.StdEncoding, bytes.NewReader(text)))
	if err != nil {
		return nil, false
	}
	spare.Multistream(false)
	object, err = io.ReadAll(spare)
	return object, err == nil
}

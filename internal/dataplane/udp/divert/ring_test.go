//go:build linux

package divert

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestRingIsReadAsTheKernelWritesIt(t *testing.T) {
	const size, room = 1024, 360 // so records come to lie across the end
	r := &Ring{consumer: new(atomic.Uint64), producer: new(atomic.Uint64), data: make([]byte, 2*size), mask: size - 1}
	write := func(n byte, flags uint32) (finish func()) {
		record := binary.NativeEndian.AppendUint32(nil, stampSize+room|flags)
		record = binary.NativeEndian.AppendUint64(append(record, 0, 0, 0, 0), uint64(n))
		record = append(record, bytes.Repeat([]byte{n}, room)...)
		at := r.producer.Add(uint64(len(record))) - uint64(len(record))
		for i, b := range record {
			r.data[(at+uint64(i))%size], r.data[(at+uint64(i))%size+size] = b, b
		}
		return func() { binary.NativeEndian.PutUint32(r.data[at%size:], stampSize+room) }
	}
	for n := byte(1); n < 50; n++ {
		write(0, unix.BPF_RINGBUF_DISCARD_BIT)
		finish := write(n, unix.BPF_RINGBUF_BUSY_BIT)
		if packet, _ := r.Peek(); packet != nil {
			t.Fatal("read a record that was discarded or unfinished")
		}
		finish()
		released := r.consumer.Load()
		if packet, arrival := r.Peek(); !bytes.Equal(packet, bytes.Repeat([]byte{n}, room)) || arrival != time.Duration(n) {
			t.Fatalf("record %d has %v at %v", n, packet, arrival)
		}
		r.Skip()
		if packet, _ := r.Peek(); packet != nil || r.consumer.Load() != released {
			t.Fatal("read past the end, or gave space back early")
		}
		if r.Release(r.Position()); r.consumer.Load() != r.producer.Load() {
			t.Fatal("kept space")
		}
	}
}

package srtp

import (
	"crypto/cipher"
	"reflect"

	"github.com/brightbay/brightrelay/internal/warm"
)

// memoryOf returns a cipher's round keys and tables, whose type the library hides. They are only warmed.
func memoryOf(aead cipher.AEAD) []byte {
	v := reflect.ValueOf(aead)
	if v.Kind() != reflect.Pointer {
		return nil
	}
	return reflect.SliceAt(reflect.TypeFor[byte](), v.UnsafePointer(), int(v.Type().Elem().Size())).Bytes()
}

// ListState lists the memory that SealRTP reads.
func (s *Sender) ListState(l *warm.List) {
	warm.Add(l, &s.rtp)
	warm.AddSlice(l, s.rtp.memory)
}

// ListState lists the memory that OpenRTP reads.
func (r *Receiver) ListState(l *warm.List) {
	warm.Add(l, r)
	warm.AddSlice(l, r.rtp.memory)
	warm.AddSlice(l, r.streams)
}

// WarmRTCP prepares the cache for OpenRTCP. It reads only what ListState lists.
func (r *Receiver) WarmRTCP() {
	const usualSources = 4 // a plain client's
	warm.Slice(r.rtcp.memory)
	warm.Slice(r.rtcpSources[:min(len(r.rtcpSources), usualSources)])
}

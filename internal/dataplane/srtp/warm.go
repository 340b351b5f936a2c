package srtp

import (
	"crypto/cipher"
	"reflect"

	"github.com/brightbay/brightrelay/internal/dataplane/prefetch"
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
func (s *Sender) ListState(l *prefetch.List) {
	prefetch.Add(l, &s.rtp)
	prefetch.AddSlice(l, s.rtp.memory)
}

// ListState lists the memory that OpenRTP reads.
func (r *Receiver) ListState(l *prefetch.List) {
	prefetch.Add(l, r)
	prefetch.AddSlice(l, r.rtp.memory)
	prefetch.AddSlice(l, r.streams)
}

// WarmRTCP prepares the cache for OpenRTCP. It reads only what ListState lists.
func (r *Receiver) WarmRTCP() {
	const usualSources = 4 // a plain client's
	prefetch.Slice(r.rtcp.memory)
	prefetch.Slice(r.rtcpSources[:min(len(r.rtcpSources), usualSources)])
}

package srtp

import (
	"crypto/cipher"
	"reflect"

	"github.com/brightbay/brightrelay/internal/dataplane/prefetch"
	"github.com/brightbay/brightrelay/internal/trial"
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
	s.rtp.list(l)
}

// ListState lists the memory that OpenRTP reads.
func (r *Receiver) ListState(l *prefetch.List) {
	prefetch.Add(l, r)
	r.rtp.list(l)
	prefetch.AddSlice(l, r.streams)
}

// WarmRTCP prepares the cache for OpenRTCP. It reads only what ListState lists.
func (r *Receiver) WarmRTCP() {
	const usualSources = 4 // a plain client's
	prefetch.Slice(r.rtcp.memory)
	prefetch.Slice(r.rtcpSources[:min(len(r.rtcpSources), usualSources)])
}

func (k *sessionKey) list(l *prefetch.List) {
	if !trial.Lean {
		prefetch.AddSlice(l, k.memory)
		return
	}
	prefetch.AddSlice(l, k.memory[:184])
	prefetch.AddSlice(l, k.memory[len(k.memory)-272:])
}

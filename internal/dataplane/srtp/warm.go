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

// listState leaves out the middle of the cipher's memory, which is for longer keys and for decrypting blocks.
func (k *sessionKey) listState(l *prefetch.List) {
	const roundKeys, table = 184, 272 // bytes
	prefetch.AddSlice(l, k.memory[:min(roundKeys, len(k.memory))])
	prefetch.AddSlice(l, k.memory[max(0, len(k.memory)-table):])
}

// ListState lists the memory that SealRTP reads.
func (s *Sender) ListState(l *prefetch.List) {
	prefetch.Add(l, &s.rtp)
	s.rtp.listState(l)
}

// ListState lists the memory that OpenRTP reads.
func (r *Receiver) ListState(l *prefetch.List) {
	prefetch.AddBefore(l, r, &r.fewStreams)
	r.rtp.listState(l)
	for i := range r.streams {
		if s := &r.streams[i]; s.started {
			prefetch.Add(l, s)
		} else {
			prefetch.Add(l, &s.ssrc)
		}
	}
}

// WarmRTCP prepares the cache for OpenRTCP. It reads only what ListState lists.
func (r *Receiver) WarmRTCP() {
	const usualSources = 4 // a plain client's
	prefetch.Slice(r.rtcp.memory)
	prefetch.Slice(r.rtcpSources[:min(len(r.rtcpSources), usualSources)])
}

package srtp

import (
	"crypto/cipher"
	"reflect"
)

// cipherMemory has room for the library's AES-GCM: its round keys and tables.
type cipherMemory [96]uint64

// keptIn moves the key's cipher beside the rest of a connection's state, where it costs no page of its own: journal/dense-core.md.
// The library hides its type, hence the reflection. One that does not fit or that holds pointers stays where it is.
func (k sessionKey) keptIn(memory *cipherMemory) sessionKey {
	from := reflect.ValueOf(k.aead)
	if from.Kind() != reflect.Pointer || !flat(from.Type().Elem()) || from.Type().Elem().Size() > reflect.TypeOf(*memory).Size() {
		return k
	}
	to := reflect.NewAt(from.Type().Elem(), reflect.ValueOf(memory).UnsafePointer())
	to.Elem().Set(from.Elem())
	k.aead, _ = reflect.TypeAssert[cipher.AEAD](to)
	k.memory = memoryOf(k.aead)
	return k
}

// flat reports whether a type is made of integers alone.
func flat(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Array:
		return flat(t.Elem())
	case reflect.Struct:
		for field := range t.Fields() {
			if !flat(field.Type) {
				return false
			}
		}
		return true
	default:
		return t.Kind() >= reflect.Bool && t.Kind() <= reflect.Uint64
	}
}

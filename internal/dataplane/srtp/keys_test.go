package srtp

import (
	"reflect"
	"testing"
)

func TestOnlyACipherWithoutPointersIsKeptInItsOwner(t *testing.T) {
	if NewSender(MasterKey{}).rtpCipher == (cipherMemory{}) || NewReceiver(MasterKey{}).rtpCipher == (cipherMemory{}) {
		t.Error("the library's cipher no longer fits, which costs time")
	}
	for _, value := range []any{struct{ a [2]struct{ p *int } }{}, []byte{}, "", uintptr(0), struct{ a any }{}} {
		if flat(reflect.TypeOf(value)) {
			t.Errorf("%T passed for flat", value)
		}
	}
}

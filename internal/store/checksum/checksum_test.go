package checksum

import (
	"bytes"
	"testing"
)

const key, object = "brightrelay/rooms/maths", `{"v":1,"name":"Zoë ,\"crc\":\"00000000\"}"}`

func TestTheStoredForm(t *testing.T) {
	const want = `{"v":1,"name":"Zoë ,\"crc\":\"00000000\"}","crc":"b557118c"}`
	if got := Add([]byte(key), []byte(object)); string(got) != want {
		t.Errorf("got %s", got)
	}
	if !Holds([]byte(key), []byte(want)) || string(Remove([]byte(want))) != object {
		t.Error("it is not read as it was written")
	}
}

func TestEveryFlippedBitIsFound(t *testing.T) {
	sound := append([]byte(key), Add([]byte(key), []byte(object))...)
	for bit := range 8 * len(sound) {
		both := bytes.Clone(sound)
		both[bit/8] ^= 1 << (bit % 8)
		if Holds(both[:len(key)], both[len(key):]) {
			t.Errorf("%s passes", both)
		}
	}
}

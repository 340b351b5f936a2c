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
	for _, record := range []string{want, object} {
		if !Holds([]byte(key), []byte(record)) || string(Remove([]byte(record))) != object {
			t.Errorf("%s is not read as it was written", record)
		}
	}
}

func TestEveryFlippedBitIsFoundOrLeavesTheFieldsAlone(t *testing.T) {
	sound := append([]byte(key), Add([]byte(key), []byte(object))...)
	fieldsEnd := len(key) + len(object) - 1
	for bit := range 8 * len(sound) {
		both := bytes.Clone(sound)
		both[bit/8] ^= 1 << (bit % 8)
		inName := bit/8 >= fieldsEnd+len(`,"`) && bit/8 < fieldsEnd+len(`,"crc`)
		if !inName && Holds(both[:len(key)], both[len(key):]) {
			t.Errorf("%s passes", both)
		}
	}
}

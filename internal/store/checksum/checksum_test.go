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

func TestASpareOutlastsDamageAnywhere(t *testing.T) {
	sound := Add([]byte(key), WithSpare([]byte(object)))
	spareAt := bytes.Index(sound, []byte(gzipOpening))
	for from := range sound {
		for until := from + 1; until <= len(sound); until++ {
			damaged := bytes.Clone(sound)
			clear(damaged[from:until])
			hitsBoth := from < spareAt-len(spareOpening)-1 && until > spareAt
			if got, ok := Recover(damaged); ok == hitsBoth || ok && string(got) != object {
				t.Fatalf("%q gives %q, %v", damaged, got, ok)
			}
		}
	}
}

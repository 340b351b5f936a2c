package checksum

import (
	"bytes"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestADamagedByteIsCorrected(t *testing.T) {
	key := []byte("batch")
	sound := Add(key, []byte(`{"room":"maths","events":[{"n":1}]}`))
	damaged := bytes.Clone(sound)
	damaged[len(`{"room":"`)] ^= 0b111
	knownbug.Expect(t, "damaged-backlog-batch", func(t testing.TB) {
		if got := Correct(key, damaged); !bytes.Equal(got, sound) {
			t.Errorf("it stays %s", got)
		}
	})
}

package codec

import "testing"

func TestOnlyTheStartOfASequenceIsAnAV1Keyframe(t *testing.T) {
	for payload, want := range map[string]bool{
		"\x68\x0b\x08": true, // a sequence header, and a frame that goes on in the next packet
		"\x50\x30":     false,
		"\xd8\x30":     false, // the middle of an OBU can start nothing
		"\x08":         false,
		"":             false,
	} {
		if AV1.StartsKeyframe([]byte(payload)) != want {
			t.Errorf("%x: want %v", payload, want)
		}
	}
}

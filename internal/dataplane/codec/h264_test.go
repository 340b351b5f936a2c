package codec

import "testing"

func TestAnH264KeyframeStartsAtItsParameterSets(t *testing.T) {
	for payload, want := range map[string]bool{
		"":                                     false,
		"\x67\x42":                             true,
		"\x68\xce":                             false,
		"\x65\x88":                             false, // an IDR
		"\x7c\x85\x88":                         false, // and its first fragment
		"\x78\x00\x02\x67\x42\x00\x02\x68\xce": true,
		"\x78\x00\x02\x09\x10\x00\x02\x67\x42": true,  // behind a delimiter
		"\x78\x00\x02\x09\x67\x00\x02\x41\x67": false, // only data looks like one
		"\x78\xff\xff\x09\x00\x01\x67":         false,
		"\x78\x00":                             false,
	} {
		if H264.StartsKeyframe([]byte(payload)) != want {
			t.Errorf("%x: want %v", payload, want)
		}
	}
}

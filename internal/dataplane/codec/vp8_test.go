package codec

import "testing"

func TestKeyframesAreToldFromOtherPackets(t *testing.T) {
	for name, c := range map[string]struct {
		payload []byte
		want    bool
	}{
		"plain keyframe":         {[]byte{0x10, 0}, true},
		"plain delta frame":      {[]byte{0x10, 1}, false},
		"middle of a frame":      {[]byte{0x00, 0}, false},
		"second partition":       {[]byte{0x11, 0}, false},
		"every optional field":   {[]byte{0x90, 0xf0, 0x81, 1, 1, 1, 0}, true},
		"short picture id":       {[]byte{0x90, 0x80, 0x01, 0}, true},
		"cut off before a frame": {[]byte{0x90, 0x80, 0x80, 0}, false},
	} {
		if VP8.StartsKeyframe(c.payload) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

func FuzzStartsKeyframe(f *testing.F) {
	f.Add([]byte{0x90, 0xf0, 0x81, 1, 1, 1, 0})
	f.Fuzz(func(t *testing.T, payload []byte) {
		if VP8.StartsKeyframe(payload) && !StartsVP8Frame(payload) {
			t.Error("a keyframe starts in the middle of a frame")
		}
	})
}

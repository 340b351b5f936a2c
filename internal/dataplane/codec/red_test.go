package codec

import "testing"

func TestSplitRED(t *testing.T) {
	primary, copies := SplitRED(nil, []byte{0xef, 0x1e, 0x00, 0x02, 0xef, 0x0f, 0x00, 0x01, 111, 'a', 'a', 'b', 'c', 'c'})
	if string(primary) != "cc" || len(copies) != 2 || copies[0].Age != 1920 || string(copies[0].Data) != "aa" || copies[1].Age != 960 || string(copies[1].Data) != "b" {
		t.Errorf("got %q and %v", primary, copies)
	}
}

func FuzzSplitRED(f *testing.F) {
	for _, seed := range []string{"", "\xef", "\xef\x0f\x00\x09o1", "\xef\x0f\x00\x01", "oabc"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		primary, copies := SplitRED(nil, payload)
		size := 1 + len(primary)
		for _, block := range copies {
			size += 4 + len(block.Data)
		}
		if primary != nil && size != len(payload) || primary == nil && copies != nil {
			t.Errorf("%x split into %x and %v", payload, primary, copies)
		}
	})
}

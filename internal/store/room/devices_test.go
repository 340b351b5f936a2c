package room

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestADeviceReplacesOnlyThoseThatCameBeforeIt(t *testing.T) {
	device := Device{}.Confirm("ann/tablet", 10).Confirm("ann/laptop", 20).Confirm("ann/phone", 30)
	for name, c := range map[string]struct {
		client   string
		seen     int64
		replaced bool
	}{
		"the one before":                         {"ann/laptop", 25, true},
		"it, with a route from before the write": {"ann/laptop", 31, true},
		"an earlier one":                         {"ann/tablet", 21, true},
		"one that had only a route":              {"ann/desktop", 29, true},
		"a page that was reloaded at once":       {"ann/reloaded", 30, false},
		"one with no route":                      {"ann/new", 0, false},
		"a late dial of its own":                 {"ann/phone", 29, false},
	} {
		r := Room{Devices: map[string]Device{"ann": device}}
		if r.IsReplaced(c.client, c.seen) != c.replaced || c.replaced && !device.Leave("ann/phone").Replaces(c.client, c.seen) {
			t.Errorf("%s: want replaced to be %v", name, c.replaced)
		}
		if r.Clients = []string{c.client}; r.IsReplaced(c.client, c.seen) {
			t.Errorf("%s: it is refused, though the owner may have let it in", name)
		}
	}
}

func TestAClientThatAnEarlierRecordMarksStaysReplaced(t *testing.T) {
	var r Room
	err := json.Unmarshal([]byte(`{"v":1,"id":"maths","epoch":2,"members":[{"id":"ann","role":"tutor","incarnation":"A"}],`+
		`"absent":[{"client":"ann/phone","age_ms":5},{"client":"ann/laptop","age_ms":9000,"replaced":true}]}`), &r)
	if err != nil || !r.IsReplaced("ann/laptop", 7) || r.IsReplaced("ann/phone", 7) {
		t.Errorf("got %+v, %v", r.Devices, err)
	}
	if written, _ := json.Marshal(r); strings.Contains(string(written), "absent") {
		t.Errorf("it is written back: %s", written)
	}
}

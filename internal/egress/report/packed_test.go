package report

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
)

func TestPackingKeepsEveryField(t *testing.T) {
	full := quality.Sample{Time: time.UnixMilli(1e12).UTC(), Loss: 0.1234, UplinkLoss: 0.0007, SendsVideo: true, Waiting: true, Unmeasured: true, LossUnknown: true, Faults: 0x181,
		NotSentTo: "ann bob", Transport: "turn", Relay: "a", Sent: quality.SentBetween([8]uint64{}, [8]uint64{1, 2, 3, 4, 5, 6, 7, 8e9})}
	fields := reflect.ValueOf(&full).Elem()
	for i, field := range reflect.VisibleFields(fields.Type()) {
		if value := fields.FieldByIndex(field.Index); value.CanInt() {
			value.SetInt(int64(i*i*i*1000 - 1500))
		} else if value.IsZero() && !field.Anonymous {
			t.Errorf("give %s a value here", field.Name)
		}
	}
	plain := quality.Sample{Time: full.Time, Transport: "udp", Relay: "a"}
	if got := (packed{}).append(full).append(plain).unpack("a"); !slices.Equal(got, []quality.Sample{full, plain}) {
		t.Errorf("got %+v, want %+v", got, full)
	}
}

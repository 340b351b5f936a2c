package bench

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/check"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/witness"
)

func TestOnlyAWitnessWhoSawItLeaveInTimeClearsALateResend(t *testing.T) {
	const ms = time.Millisecond
	// The marks of the packets before, at and after the resent number, of another stream's, and of the resend.
	const before, same, after, other, resend = 1, 2, 3, 4, 5
	type seen = map[witness.Mark]witness.Sighting
	once := func(at time.Duration) witness.Sighting { return witness.Sighting{First: at, Last: at} }
	for name, c := range map[string]struct {
		seen       seen
		violations uint64
	}{
		"held up by the network":         {seen{before: once(0), other: once(0), same: once(100 * ms), resend: once(500 * ms)}, 0},
		"too old at the relay":           {seen{same: once(100 * ms), after: once(200 * ms), resend: once(501 * ms)}, 1},
		"overtaken by a later packet":    {seen{same: once(200 * ms), after: once(100 * ms), resend: once(501 * ms)}, 1},
		"repeated by its publisher":      {seen{same: {First: 100 * ms, Last: 300 * ms}, resend: once(501 * ms)}, 1},
		"one copy in time, and one late": {seen{same: once(100 * ms), resend: {First: 110 * ms, Last: 501 * ms}}, 1},
		"not seen to leave":              {seen{same: once(100 * ms)}, 1},
		"not seen to arrive":             {seen{before: once(100 * ms), resend: once(200 * ms)}, 1},
	} {
		datagram := func(mark uint64) []byte { return binary.BigEndian.AppendUint64(nil, mark) }
		var a appeals
		a.arrived(0, check.Number{SSRC: 7, Seq: 65534}, datagram(before))
		a.arrived(0, check.Number{SSRC: 7, Seq: 65535}, datagram(same))
		a.arrived(0, check.Number{SSRC: 7, Seq: 0}, datagram(after))
		a.arrived(0, check.Number{SSRC: 8, Seq: 65535}, datagram(other))
		a.inspecting.datagram = datagram(resend)
		a.lodge(check.LateResend{Number: check.Number{SSRC: 7, Seq: 65535}, Age: 600 * ms, Limit: 400 * ms})
		a.open[0].hear(c.seen)
		var age report.Promise
		if a.judge(&age); age.Violations != c.violations {
			t.Errorf("%s: %d violations, want %d", name, age.Violations, c.violations)
		}
	}
}

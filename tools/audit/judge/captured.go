package judge

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// capturedAges gives the age of each resend whose arrival and departure one capture saw. No network adds to those.
func (t *trial) capturedAges() map[*record.Packet]time.Duration {
	ages := map[*record.Packet]time.Duration{}
	for _, capture := range t.Captures {
		seen := map[record.Way]map[uint64][]time.Duration{record.In: {}, record.Out: {}}
		if slices.ContainsFunc(capture, func(s record.Sighting) bool { return s.Way == record.Missed }) {
			t.doubt("a capture missed packets, and is not used") // It could date a packet too late.
			continue
		}
		for _, sighting := range capture {
			if byWire := seen[sighting.Way]; byWire != nil {
				byWire[sighting.Wire] = append(byWire[sighting.Wire], sighting.At)
			}
		}
		births := t.births(seen[record.In])
		for _, session := range t.Sessions {
			// Audio repeats its first send exactly. Its copies can be told apart only if none was lost.
			copies := map[uint64][]*record.Packet{}
			for i, packet := range session.Received {
				copies[packet.Wire] = append(copies[packet.Wire], &session.Received[i])
			}
			for wire, packets := range copies {
				born, known := births[packets[0].ID]
				if left := seen[record.Out][wire]; known && len(left) == len(packets) {
					for i, packet := range packets {
						ages[packet] = left[i] - born
					}
				}
			}
		}
	}
	return ages
}

// births gives, for each packet that arrived, when it or a later one first did.
func (t *trial) births(arrivals map[uint64][]time.Duration) map[record.ID]time.Duration {
	births := map[record.ID]time.Duration{}
	for _, stream := range t.streams {
		born := never
		for _, sent := range slices.Backward(stream) {
			for _, packet := range sent.copies {
				if times := arrivals[packet.Wire]; len(times) > 0 {
					born = min(born, times[0])
					births[packet.ID] = born
				}
			}
		}
	}
	return births
}

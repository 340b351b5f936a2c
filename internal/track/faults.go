package track

import (
	"encoding/json"
	"slices"
)

// Faults is the set of what a member's own page says is wrong with their devices. In JSON it is a list of names.
type Faults uint16

// faultNames has one for each bit.
var faultNames = []string{
	"microphone_denied", "microphone_missing", "microphone_failed", "microphone_silent",
	"camera_denied", "camera_missing", "camera_failed", "sound_blocked", "sound_failed", "microphone_unproven",
}

// MicrophoneUnproven is no sure fault: it has lately given nothing that a dead one could not.
const MicrophoneUnproven Faults = 1 << 9

// Names lists them.
func (f Faults) Names() []string {
	names := []string{}
	for bit, name := range faultNames {
		if f&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// MarshalJSON implements json.Marshaler.
func (f Faults) MarshalJSON() ([]byte, error) { return json.Marshal(f.Names()) }

// UnmarshalJSON skips the names that a newer program may have added.
func (f *Faults) UnmarshalJSON(data []byte) error {
	var names [32]string // any more are dropped, so a client's list takes no memory
	if err := json.Unmarshal(data, &names); err != nil {
		return err
	}
	*f = 0
	for bit, name := range faultNames {
		if slices.Contains(names[:], name) {
			*f |= 1 << bit
		}
	}
	return nil
}

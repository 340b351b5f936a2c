package quality

import (
	"strings"

	"github.com/brightbay/brightrelay/internal/track"
)

var faultTexts = map[string]string{
	"microphone_denied":  "Their browser or system did not allow the microphone, so nobody heard them.",
	"microphone_missing": "They had no microphone, or it was unplugged, so nobody heard them.",
	"microphone_failed":  "Their microphone did not start, so nobody heard them.",
	"microphone_silent":  "Their microphone gave pure silence, so nobody heard them.",
	"camera_denied":      "Their browser or system did not allow the camera, so nobody saw them.",
	"camera_missing":     "They had no camera, or it was unplugged, so nobody saw them.",
	"camera_failed":      "Their camera did not start, so nobody saw them.",
	"sound_blocked":      "Their browser waited for a click before it played any sound, so they heard nobody.",
	"sound_failed":       "Their device had no working output, so they heard nobody.",
}

// deviceFindings has one for each sure fault. Its cause is "microphone", "camera" or "sound".
func (s Sample) deviceFindings() (found []Incident) {
	for _, name := range (s.Faults &^ track.MicrophoneUnproven).Names() {
		cause, _, _ := strings.Cut(name, "_")
		found = append(found, Incident{Cause: cause, Text: faultTexts[name]})
	}
	return found
}

package quality

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

func TestASummaryEndsWithWhatMattered(t *testing.T) {
	times := func(n int, s Sample) []Sample { return slices.Repeat([]Sample{s}, n) }
	calm, lossy := times(5, Sample{}), Sample{Loss: 0.098, KeyframeRequests: 1}
	stalls := lossy
	stalls.Playback = Playback{Freezes: 1, FrozenMS: 410}
	returned := member("sam", times(15, Sample{})...)
	returned.Samples = slices.Delete(returned.Samples, 1, 2)
	returned.Events = append(returned.Events, Event{Time: start.Add(11 * time.Second), Type: Left}, Event{Time: start.Add(20 * time.Second), Type: Joined})
	for want, m := range map[string]Member{
		"in the waiting room, and were not let in.":                                              member("sam", times(11, Sample{Waiting: true})...),
		"6.0 s of it in the waiting room. Nothing went wrong.":                                   member("sam", append(times(3, Sample{Waiting: true}), calm...)...),
		"allow the microphone, so nobody heard them.":                                            member("sam", times(6, Sample{Faults: 1})...),
		"did not report its loss for 6.0 s. What was measured shows no trouble.":                 member("sam", append(times(3, Sample{LossUnknown: true}), calm...)...),
		"not measured for 6.0 s. What was measured shows no trouble.":                            member("sam", append(times(3, Sample{Unmeasured: true}), calm...)...),
		"0.0% from them. Nothing went wrong.":                                                    member("sam", append([]Sample{{LossUnknown: true}}, times(3, Sample{MediaBps: 1})...)...),
		"did not report its loss for 2.0 s. What was measured shows no trouble.":                 member("sam", append(times(3, Sample{}), Sample{LossUnknown: true})...),
		"worked for 6.0 s: they were quiet, or it was dead. What was measured shows no trouble.": member("sam", append(times(3, Sample{Faults: track.MicrophoneUnproven}), calm...)...),
		"from them. Nothing went wrong.":                                                         returned,
		"32.6% of packets, and not all were repaired in time.":                                   member("sam", slices.Concat(calm, times(9, lossy), calm, times(1, Sample{Loss: 0.326, KeyframeRequests: 1}))...),
		"or their device had stopped.": member("sam", slices.Concat(
			calm, times(60, lossy), times(10, stalls), calm, times(3, Sample{SilentMS: 2000}), times(1, Sample{Playback: Playback{Freezes: 1, FrozenMS: 5800}}))...),
	} {
		members := []Member{m}
		if Diagnose(members, 400); !strings.HasSuffix(members[0].Diagnosis, want) {
			t.Errorf("%q does not end with %q", members[0].Diagnosis, want)
		}
	}
}

package quality

import (
	"testing"
	"time"
)

func TestBytesSurviveEveryMergeAndAreNotCountedTwice(t *testing.T) {
	var samples []Sample
	for i := range 100 {
		at := time.Unix(1e9, 0).Add(time.Duration(i) * SampleEvery)
		samples = Append(samples, Sample{Time: at, DurationMS: 2000, Sent: Sent{Camera: 180_000, Audio: 20_000, Feedback: 10}})
	}
	members := []Member{{Samples: samples}, {Samples: Thin(samples, 3)}}
	Diagnose(members, 400)
	if got := SentTo(members); got != (Sent{Camera: 36e6, Audio: 4e6, Feedback: 2000}) || got.String() != "40.0 MB (large cameras 90%, sound 10%)" {
		t.Errorf("got %v", got)
	}
	last := Sample{Time: time.Unix(1e9, 0), DurationMS: 10_000, Sent: Sent{Screen: 1000}}
	if got := last.Since(last.Time.Add(-SampleEvery)).Sent; got != (Sent{Screen: 200}) {
		t.Errorf("the last fifth of a sample has %+v", got)
	}
}

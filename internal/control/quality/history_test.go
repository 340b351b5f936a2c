package quality

import (
	"slices"
	"testing"
	"time"
)

func TestAnHoursHistoryStaysSmallAndStillShowsAnEarlyFreeze(t *testing.T) {
	var h History
	start, samples := time.Now(), int(time.Hour/SampleEvery)
	for i := range samples {
		sample := Sample{Time: start.Add(time.Duration(i) * SampleEvery), DurationMS: 2000, Resends: 1, EstimateBps: 2000}
		if i == 150 {
			sample.Loss, sample.EstimateBps = 0.4, 100
		}
		h.Add(sample)
	}
	resends := 0
	for _, sample := range h.samples {
		resends += sample.Resends
		if sample.DurationMS != 2000*sample.Resends {
			t.Errorf("%d merged samples cover %d ms", sample.Resends, sample.DurationMS)
		}
	}
	if len(h.samples) != maxSamples || resends != samples {
		t.Errorf("%d samples count %d resends, want %d and %d", len(h.samples), resends, maxSamples, samples)
	}
	i := slices.IndexFunc(h.samples, func(s Sample) bool { return s.Loss == 0.4 && s.EstimateBps == 100 })
	if i < 0 || h.samples[i].Time.Sub(start.Add(150*SampleEvery)) > 2*time.Minute {
		t.Errorf("the freeze at 5 minutes is at sample %d", i)
	}
}

func TestAMergedSampleKeepsSilenceAndTheUplinkEstimateOfItsVideo(t *testing.T) {
	video, none := Sample{UplinkEstimateBps: 2000, SendsVideo: true, SilentMS: 700}, Sample{UplinkEstimateBps: 100, SilentMS: 800}
	for _, got := range []Sample{merge(video, none), merge(none, video)} {
		if got != (Sample{UplinkEstimateBps: 2000, SendsVideo: true, SilentMS: 1500}) {
			t.Errorf("%+v", got)
		}
	}
}

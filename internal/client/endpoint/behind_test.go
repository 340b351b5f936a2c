package endpoint_test

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/track"
)

// relayed is a source whose media a gateway writes late, with steady sound and true reports.
type relayed struct {
	late       delay
	stoodStill time.Duration // of that, which its reports own up to only after 2 s
	steps      int
	joined     bool // the recorder's connection begins in the trouble
}

// worstDate is how far off a frame is dated at most, if the trouble begins at some time.
func (c relayed) worstDate(t *testing.T, began time.Duration) (worst time.Duration) {
	r, got := assemblingAs(t, endpoint.Config{Records: true})
	r.follow(endpoint.Timing{SteadySound: true})
	start := r.now
	var taken []time.Duration
	var reportDue time.Duration
	for n := range c.steps {
		stamped := start + time.Duration(n)*20*ms
		var late, skipped, reported time.Duration
		if since := stamped - began; since >= 0 {
			if late, skipped = max(0, c.late(since)), c.stoodStill; since >= 2*time.Second {
				reported = skipped
			}
		}
		if r.wait(stamped + late - r.now); c.joined && stamped < began+time.Second {
			reportDue = r.now + time.Second
			continue
		}
		taken = append(taken, stamped+skipped)
		for _, h := range []wire.RTP{{PayloadType: 96, SSRC: other.Video, Marker: true}, {PayloadType: 111, SSRC: other.Audio}} {
			rate, payload := int64(48_000), opusFrame(n)
			if h.Marker {
				rate, payload = 90_000, keyStart
			}
			h.Seq, h.Timestamp = uint16(n), wire.Ticks(stamped, rate)
			if r.ReceiveRTP(r.now, append(wire.AppendAbsSendTime(wire.AppendRTPHeader(nil, h), r.now), payload...)); r.now >= reportDue || stamped-began == 2*time.Second {
				r.ReceiveRTCP(r.now, wire.AppendSenderReport(nil, wire.SenderReport{SSRC: h.SSRC, NTP: wire.NTP(r.now), Timestamp: wire.Ticks(r.now-reported, rate)}))
			}
		}
		if r.now >= reportDue {
			reportDue = r.now + time.Second
		}
	}
	r.Flush()
	count := map[track.Source]int{}
	for n, f := range *got {
		want := taken[count[f.Stream.Track]]
		if count[f.Stream.Track]++; f.Stream.Track == track.Microphone {
			want -= 20 * ms // sound is dated by its first sample
		}
		if worst = max(worst, (f.Captured - want).Abs()); n > 1 && !f.Follows {
			t.Fatalf("with trouble from %v, the %s of %v does not follow", began, f.Stream.Track, want)
		}
	}
	if count[track.Microphone] != len(taken) || count[track.Camera] != len(taken) {
		t.Errorf("with trouble from %v, these frames came: %v", began, count)
	}
	return worst
}

// ffmpeg -re makes up for a pause by reading 5% faster.
func slowly(d time.Duration) delay {
	return func(since time.Duration) time.Duration { return d - since/21 }
}

func TestARecorderDatesASourceThatFellBehindByItsReports(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]relayed{
		"it catches up slowly":       {late: slowly(3 * time.Second), steps: 4000},
		"from just over a second":    {late: slowly(1100 * ms), steps: 2000},
		"from far behind":            {late: slowly(9 * time.Second), steps: 2000},
		"at once":                    {late: func(since time.Duration) time.Duration { return 3*time.Second - since }, steps: 1000},
		"a standing queue":           {late: standingQueue, steps: 1300},
		"a growing queue":            {late: growingQueue, steps: 1300},
		"it ends while it waits":     {late: slowly(3 * time.Second), steps: 450},
		"its timestamps stood still": {late: lasting(1500 * ms), stoodStill: 1500 * ms, steps: 1000},
		"and did so for long":        {late: lasting(6 * time.Second), stoodStill: 6 * time.Second, steps: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			for began := 7 * time.Second; began < 9*time.Second; began += 300 * ms {
				if off := c.worstDate(t, began); off > 10*ms {
					t.Errorf("with trouble from %v, a frame is dated %v off", began, off)
				}
			}
		})
	}
}

func TestARecorderDatesALateSourceThatItCannotYetBelieve(t *testing.T) {
	for name, c := range map[string]relayed{
		"after a failover": {late: slowly(3 * time.Second), joined: true, steps: 1000},
		"from 12 s behind": {late: slowly(12 * time.Second), steps: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Over(t, "late-source-misdated", "the error of its dates", c.worstDate(t, 7*time.Second), 10*ms, c.late(0)+10*ms)
		})
	}
}

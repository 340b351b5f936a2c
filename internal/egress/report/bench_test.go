package report

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
)

// noisySample varies each field about as a real link does, since the size of a file depends on that.
func noisySample(lossy bool) *quality.Sample {
	s := &quality.Sample{
		DurationMS: 2000 + rand.N(3), EstimateBps: 3e6 + rand.N(1_000_000), UplinkEstimateBps: 2e6 + rand.N(1_000_000), MediaBps: 1.4e6 + rand.N(300_000),
		RTTMS: 40 + rand.N(30), QueueDelayMS: rand.N(20), PacerDelayMS: rand.N(10), TokenBytes: 100_000 + rand.N(30_000), SendsVideo: true, Transport: "udp",
		Loss: 0.04 * rand.Float64(), UplinkLoss: 0.04 * rand.Float64(), Resends: rand.N(15), ResentBps: rand.N(60_000),
	}
	if lossy {
		s.Loss, s.UplinkLoss, s.Resends, s.ConcealedMS = 0.05+5*s.Loss, 0.05+5*s.UplinkLoss, rand.N(150), rand.N(110)
	}
	return s
}

// steppedPair returns a relay and its partner, and a function that has a second pass for both.
func steppedPair(b *testing.B, rooms, members int, lossy float64) (one, two *relay, step func()) {
	now := time.Now().Truncate(day)
	one, two = &relay{}, &relay{}
	one.others, two.others = []*relay{two, two}, []*relay{one, one}
	for name, r := range map[string]*relay{"one": one, "two": two} {
		r.install(Config{Relay: name, Disk: directory(b), DiskBytes: 1e10, Keep: day, Now: func() time.Time { return now }, Log: slog.New(slog.DiscardHandler)}, &archivetest.Registry{})
	}
	return one, two, func() {
		now = now.Add(time.Second)
		for room := int(now.Unix() % 2); room < rooms; room += 2 {
			for member := range members {
				person := quality.Person{ID: fmt.Sprint("member-", member), Name: "Somebody Or-Other", Role: "student"}
				one.Add(quality.Entry{Room: fmt.Sprint("room-", room), Person: person, Sample: noisySample(float64(room) < lossy*float64(rooms)), MaxAgeMS: 400})
			}
		}
		one.copy(b.Context())
		for _, r := range []*relay{one, two} {
			r.seal(r.isDue)
			r.writeSealed(b.Context())
		}
	}
}

// BenchmarkFullRelay keeps half an hour of a 40th of the peak, and as much again of a partner's, on disks.
func BenchmarkFullRelay(b *testing.B) {
	const rooms, seconds = 925, 1800
	for _, lossy := range []float64{0, 0.3, 1} {
		b.Run(fmt.Sprint("lossy=", lossy), func(b *testing.B) {
			for b.Loop() {
				one, two, step := steppedPair(b, rooms, 2, lossy)
				var took time.Duration
				var heap uint64
				for second := range seconds {
					began := time.Now()
					step()
					if took += time.Since(began); second%30 == 0 {
						var memory runtime.MemStats
						runtime.GC()
						runtime.ReadMemStats(&memory)
						heap = max(heap, memory.HeapAlloc)
					}
				}
				for _, r := range []*relay{one, two} {
					began := time.Now()
					r.seal(func(*part) bool { return true })
					r.writeSealed(b.Context())
					took += time.Since(began)
				}
				size := must(one.sizeOf(b.Context(), must(days(b.Context(), one.config.Disk))[0]))
				b.ReportMetric(100*took.Seconds()/seconds, "%core")
				b.ReportMetric(float64(heap)/1e6, "heap-MB")
				b.ReportMetric(float64(size)/1e3/rooms, "KB/person-hour")
				b.ReportMetric(2*float64(countParts(one.config.Disk))/rooms, "files/lesson-hour")
			}
		})
	}
}

// BenchmarkRead reads an hour in which every link was lossy.
func BenchmarkRead(b *testing.B) {
	for _, members := range []int{2, 8} {
		b.Run(fmt.Sprint("members=", members), func(b *testing.B) {
			one, _, step := steppedPair(b, 1, members, 1)
			for range 3600 {
				step()
			}
			for b.Loop() {
				b.ReportMetric(float64(len(must(json.Marshal(must(one.Report(b.Context(), "room-0", quality.Period{}))))))/1e6, "MB")
			}
		})
	}
}

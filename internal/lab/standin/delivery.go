package standin

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

// deliveryStep is how far RateFloor's second slides at a time.
const deliveryStep = 100 * time.Millisecond

func (p *Person) noteDelivery(now time.Duration, bytes int) {
	if !p.recordsDelivery || !p.room.measured.contains(now) {
		return
	}
	step := int((now - p.room.measured.From) / deliveryStep)
	for len(p.delivered) <= step {
		p.delivered = append(p.delivered, 0)
	}
	p.delivered[step] += int32(bytes)
}

// RateFloor is the lowest rate at which media reached the people in any measured
// second after since, over the nominal rate. Copies of a packet count once. The
// people must have Config.RecordDelivery, and their rooms must have finished.
func RateFloor(people []*Person, since time.Duration) float64 {
	if len(people) == 0 {
		return 0
	}
	measured := people[0].room.measured
	steps := int((measured.To - measured.From) / deliveryStep)
	delivered, nominal := make([]float64, steps), make([]float64, steps)
	for _, p := range people {
		for step := range steps {
			if step < len(p.delivered) {
				delivered[step] += float64(p.delivered[step])
			}
			from := measured.From + time.Duration(step)*deliveryStep
			nominal[step] += p.nominalBytes(Span{from, from + deliveryStep})
		}
	}
	const stepsInSecond = int(time.Second / deliveryStep)
	var rates []float64
	for first := max(0, int((since-measured.From+deliveryStep-1)/deliveryStep)); first+stepsInSecond <= steps; first++ {
		var got, want float64
		for step := first; step < first+stepsInSecond; step++ {
			got, want = got+delivered[step], want+nominal[step]
		}
		if want > 0 {
			rates = append(rates, got/want)
		}
	}
	if len(rates) == 0 {
		return 0
	}
	return slices.Min(rates)
}

func (p *Person) nominalBytes(in Span) (bytes float64) {
	for _, v := range p.views {
		if v != nil {
			from, span := v.publisher, v.together().within(in)
			cameraBps := from.camera.media.VideoBps
			if !from.camera.media.Browser { // which sends a small encoding only when it is needed
				cameraBps -= from.camera.media.SmallBps
			}
			if from.camera.media.SmallBps > 0 && p.Size(from, track.Camera) == track.Small {
				cameraBps = from.camera.media.SmallBps
			}
			if from.screen != nil && !from.screen.canvas {
				bytes += screenMeanBps / 8 * span.overlap(span).Seconds()
			}
			bytes += float64(cameraBps) / 8 * from.camera.off.on(span).Seconds()
			bytes += float64(from.camera.media.AudioBps) / 8 * from.microphone.quiet.on(span).Seconds()
		}
	}
	return bytes
}

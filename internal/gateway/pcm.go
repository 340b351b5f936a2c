package gateway

import (
	"encoding/binary"
	"math"
	"time"
)

const (
	sampleBytes = 2
	frameTime   = 20 * time.Millisecond
	// speechRate is that of the encoder, which is Opus's wideband mode for speech.
	speechRate = 16_000
	// quietLevel is under any speech, in -dBov.
	quietLevel, silentLevel = 55, 127
)

func samplesIn(d time.Duration, rate int) int { return int(d * time.Duration(rate) / time.Second) }

func timeOf(samples, rate int) time.Duration {
	return time.Duration(samples) * time.Second / time.Duration(rate)
}

// readSamples fills dst from little-endian bytes, and with silence once those run out.
func readSamples(dst []int16, pcm []byte) {
	clear(dst)
	for i := range min(len(dst), len(pcm)/sampleBytes) {
		dst[i] = int16(binary.LittleEndian.Uint16(pcm[sampleBytes*i:]))
	}
}

// levelOf is in -dBov (RFC 6464).
func levelOf(samples []int16) uint8 {
	var energy float64
	for _, s := range samples {
		energy += float64(s) * float64(s)
	}
	return uint8(min(silentLevel, math.Round(-10*math.Log10(energy/float64(max(1, len(samples)))/(1<<30)))))
}

// resampler converts frames to speechRate through a windowed-sinc filter, which delays them by a millisecond or two.
type resampler struct {
	up, down int
	phases   [][]float32 // the filter for each offset of an output between two inputs, oldest sample first
	input    []float32   // the end of the last frame, and then this one
	output   []int16
}

func newResampler(rate int) *resampler {
	if rate == speechRate {
		return nil
	}
	const zeroCrossings, passband = 12, 0.9
	r := &resampler{up: 2, down: 2 * rate / speechRate, output: make([]int16, samplesIn(frameTime, speechRate))}
	period := max(r.up, r.down)
	length := 2 * zeroCrossings * period / r.up
	for phase := range r.up {
		taps := make([]float32, length)
		for i := range taps {
			x := float64(phase+r.up*(length-1-i))/float64(period) - zeroCrossings
			sinc, hann := passband, 0.5+0.5*math.Cos(math.Pi*x/zeroCrossings)
			if x != 0 {
				sinc = math.Sin(math.Pi*passband*x) / (math.Pi * x)
			}
			taps[i] = float32(sinc * hann * float64(r.up) / float64(period))
		}
		r.phases = append(r.phases, taps)
	}
	r.input = make([]float32, length-1+samplesIn(frameTime, rate))
	return r
}

// convert takes one frame, and returns one that is valid until the next call. A nil resampler returns the same.
func (r *resampler) convert(frame []int16) []int16 {
	if r == nil {
		return frame
	}
	past := copy(r.input, r.input[len(frame):])
	for i, s := range frame {
		r.input[past+i] = float32(s)
	}
	for i := range r.output {
		taps := r.phases[i*r.down%r.up]
		window := r.input[i*r.down/r.up:][:len(taps)]
		var even, odd float32 // so that no addition waits for the last
		for j := 1; j < len(taps); j += 2 {
			even, odd = even+taps[j-1]*window[j-1], odd+taps[j]*window[j]
		}
		r.output[i] = int16(min(max(even+odd, math.MinInt16), math.MaxInt16))
	}
	return r.output
}

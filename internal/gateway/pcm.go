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
	return uint8(min(silentLevel, -10*math.Log10(energy/float64(max(1, len(samples)))/(1<<30))))
}

// resampler converts frames to speechRate through a windowed-sinc filter, which delays them by a millisecond or two.
type resampler struct {
	up, down int
	taps     []float32 // at up times the input's rate
	past     int       // samples of the last frame that lead the input
	input    []float32
	output   []int16
}

func newResampler(rate int) *resampler {
	const zeroCrossings, passband = 16, 0.9
	r := &resampler{up: 2, down: 2 * rate / speechRate, output: make([]int16, samplesIn(frameTime, speechRate))}
	if rate == speechRate {
		return nil
	}
	period := max(r.up, r.down)
	r.taps = make([]float32, 2*zeroCrossings*period+1)
	for i := range r.taps {
		x := float64(i-zeroCrossings*period) / float64(period)
		sinc, hann := passband, 0.5+0.5*math.Cos(math.Pi*x/zeroCrossings)
		if x != 0 {
			sinc = math.Sin(math.Pi*passband*x) / (math.Pi * x)
		}
		r.taps[i] = float32(sinc * hann * float64(r.up) / float64(period))
	}
	r.past = len(r.taps) / r.up
	r.input = make([]float32, r.past+samplesIn(frameTime, rate))
	return r
}

// convert takes one frame, and returns one that is valid until the next call. A nil resampler returns the same.
func (r *resampler) convert(frame []int16) []int16 {
	if r == nil {
		return frame
	}
	copy(r.input, r.input[len(frame):])
	for i, s := range frame {
		r.input[r.past+i] = float32(s)
	}
	for i := range r.output {
		var sum float32
		at := i * r.down
		for tap, in := at%r.up, r.past+at/r.up; tap < len(r.taps); tap, in = tap+r.up, in-1 {
			sum += r.taps[tap] * r.input[in]
		}
		r.output[i] = int16(min(max(sum, math.MinInt16), math.MaxInt16))
	}
	return r.output
}

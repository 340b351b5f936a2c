package whip

import (
	"bytes"
	"errors"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
)

// largestFrame is 2 s at MostBps.
const largestFrame = 1 << 20

// Why a picture cannot be served.
var (
	errProfile   = errors.New("H.264 must be 8-bit 4:2:0, in the Baseline, Main or High profile: in ffmpeg, give -pix_fmt yuv420p")
	errReordered = errors.New("the video has B-frames, which browsers cannot play in a call: turn them off")
	errTooLarge  = errors.New("a frame has over 1 MiB: lower the rate")
)

func playsProfile(idc uint8) bool {
	const baseline, main, high = 66, 77, 100
	return idc == baseline || idc == main || idc == high
}

var startCode = []byte{0, 0, 0, 1}

// framer makes frames of a video's packets, and passes only those that can be decoded.
type framer struct {
	codec *codec.Codec
	// decodable says that no packet is missing since a keyframe.
	decodable bool
	last      uint32 // the timestamp of the last frame, if decodable
	sets      parameterSets

	depacketizer rtp.Depacketizer // nil between frames
	timestamp    uint32
	key          bool
	data         []byte
}

func (f *framer) breakChain() { f.decodable, f.depacketizer = false, nil }

// add returns the frame that a packet ends, if it can be decoded. That is valid until the next call.
func (f *framer) add(p packet) (frame []byte, err error) {
	if len(p.payload) == 0 {
		return nil, nil
	}
	if f.depacketizer != nil && p.timestamp != f.timestamp {
		// Parameter sets may have a time of their own, and no marker.
		if f.codec != codec.H264 || f.readUnits() != noSlice {
			f.decodable = false
		}
		f.depacketizer = nil
	}
	if f.depacketizer == nil {
		depacketizer := f.codec.NewDepacketizer()
		if !depacketizer.IsPartitionHead(p.payload) {
			f.decodable = false
			return nil, nil
		}
		f.depacketizer, f.timestamp, f.data, f.key = depacketizer, p.timestamp, f.data[:0], f.codec.StartsKeyframe(p.payload)
	}
	part, unreadable := f.depacketizer.Unmarshal(p.payload)
	switch f.data = append(f.data, part...); {
	case len(f.data) > largestFrame:
		return nil, errTooLarge
	case unreadable != nil:
		f.breakChain()
	case p.marker:
		f.depacketizer = nil
		return f.finish()
	}
	return nil, nil //nolint:nilerr // it costs a frame, as a loss does
}

func (f *framer) finish() ([]byte, error) {
	if f.codec == codec.H264 {
		slice := f.readUnits()
		if slice == noSlice {
			return nil, nil
		}
		if slice == firstOfIDR && f.sets.sps != nil {
			if sps := new(h264.SPS); sps.Unmarshal(f.sets.sps) != nil || !playsProfile(sps.ProfileIdc) {
				return nil, errProfile
			}
		}
		f.key = slice == firstOfIDR && f.sets.complete()
		f.data = slices.Insert(f.data, 0, f.sets.take(f.key)...)
	}
	if f.decodable && !f.key && int32(f.timestamp-f.last) < 0 {
		return nil, errReordered
	}
	if f.decodable, f.last = f.decodable || f.key, f.timestamp; !f.decodable {
		return nil, nil
	}
	return f.data, nil
}

// firstSlice is how an access unit's picture begins.
type firstSlice int

const (
	noSlice firstSlice = iota
	firstOfIDR
	otherSlice
)

// readUnits takes the parameter sets out of an H.264 frame. Some sources send them once, and some before
// frames that are no keyframes. A relay needs them at the start of each IDR, and an SPS nowhere else.
func (f *framer) readUnits() (first firstSlice) {
	var rest []byte
	for unit := range bytes.SplitSeq(f.data, startCode) {
		if len(unit) < 2 {
			continue
		}
		kind := h264.NALUType(unit[0] & 0x1f)
		if kind == h264.NALUTypeSPS {
			f.sets.addSPS(unit)
			continue
		} else if kind == h264.NALUTypePPS {
			f.sets.addPPS(unit)
			continue
		}
		const firstMacroblock = 0x80 // first_mb_in_slice is zero
		if first == noSlice && kind == h264.NALUTypeIDR && unit[1]&firstMacroblock != 0 {
			first = firstOfIDR
		} else if first == noSlice && kind <= h264.NALUTypeIDR {
			first = otherSlice
		}
		rest = append(append(rest, startCode...), unit...)
	}
	f.data = rest
	return first
}

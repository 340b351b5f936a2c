package whip

import (
	"bytes"
	"maps"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
)

// H.264 has these many picture parameter sets, and none is near this size.
const mostPPS, largestPPS = 256, 4 << 10

// parameterSets are those that an H.264 source has in force.
type parameterSets struct {
	sps    []byte
	pps    map[uint32][]byte // by ID
	unsent map[uint32][]byte // those of them that have changed since the last frame
}

func (s *parameterSets) complete() bool { return s.sps != nil && len(s.pps) > 0 }

func (s *parameterSets) addSPS(unit []byte) {
	if !bytes.Equal(unit, s.sps) {
		s.sps, s.pps, s.unsent = bytes.Clone(unit), map[uint32][]byte{}, map[uint32][]byte{}
	}
}

func (s *parameterSets) addPPS(unit []byte) {
	id, err := bits.ReadGolombUnsigned(unit[1:], new(int))
	if err == nil && s.sps != nil && id < mostPPS && len(unit) <= largestPPS && !bytes.Equal(unit, s.pps[id]) {
		s.pps[id] = bytes.Clone(unit)
		s.unsent[id] = s.pps[id]
	}
}

// take returns those that go before the next frame, with start codes.
func (s *parameterSets) take(keyframe bool) (units []byte) {
	wanted := s.unsent
	if keyframe {
		units, wanted = slices.Concat(startCode, s.sps), s.pps
	}
	for _, id := range slices.Sorted(maps.Keys(wanted)) {
		units = slices.Concat(units, startCode, wanted[id])
	}
	clear(s.unsent)
	return units
}

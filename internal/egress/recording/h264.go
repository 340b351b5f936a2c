package recording

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/brightbay/brightrelay/internal/track"
)

// h264Header reads a keyframe's parameter sets, and makes an avcC record of them.
func h264Header(keyframe []byte) (h header, err error) {
	var units h264.AnnexB
	if err := units.Unmarshal(keyframe); err != nil {
		return h, err
	}
	sets := map[h264.NALUType][]byte{}
	for _, unit := range units {
		if len(unit) > 0 {
			sets[h264.NALUType(unit[0]&0x1f)] = unit
		}
	}
	sps, pps := sets[h264.NALUTypeSPS], sets[h264.NALUTypePPS]
	var parsed h264.SPS
	if len(sps) < 4 || pps == nil || parsed.Unmarshal(sps) != nil {
		return h, errors.New("an H.264 keyframe has no parameter sets")
	}
	sized := func(to, unit []byte) []byte {
		return append(binary.BigEndian.AppendUint16(to, uint16(len(unit))), unit...)
	}
	const version, fourByteLengths, oneSPS, onePPS = 1, 0xff, 0xe1, 1
	h.private = sized(append(sized([]byte{version, sps[1], sps[2], sps[3], fourByteLengths, oneSPS}, sps), onePPS), pps)
	h.Format = Format{track.H264, parsed.Width(), parsed.Height()}
	return h, nil
}

// asStored copies a frame into the form that a file has. H.264's units have lengths there, in place of start codes.
func asStored(codec track.Codec, data []byte) []byte {
	if codec != track.H264 {
		return bytes.Clone(data)
	}
	// The depacketizer's start codes have four bytes too, so a frame keeps its size. A library's parser would refuse one of many slices.
	sized := make([]byte, 0, len(data))
	for unit := range bytes.SplitSeq(data, []byte{0, 0, 0, 1}) {
		if len(unit) > 0 {
			sized = append(binary.BigEndian.AppendUint32(sized, uint32(len(unit))), unit...)
		}
	}
	return sized
}

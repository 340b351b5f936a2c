package recording

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/av1"

	"github.com/brightbay/brightrelay/internal/track"
)

// frame is one block of a WebM file. Its time is in milliseconds.
type frame struct {
	at   int64
	key  bool
	data []byte
}

// opusHead is RFC 7845's, for two channels at 48 kHz. An Opus decoder plays a mono packet on both.
var opusHead = []byte("OpusHead\x01\x02\x00\x00\x80\xbb\x00\x00\x00\x00\x00")

// header describes a file's one track.
type header struct {
	Format
	private []byte
}

var opusHeader = header{Format{Codec: track.Opus}, opusHead}

// headerOf reads a keyframe's size, and decodes nothing.
func headerOf(codec track.Codec, keyframe []byte) (h header, err error) {
	h.Codec = codec
	if codec == track.VP8 {
		const sizeAt, sizeBits = 6, 1<<14 - 1
		if len(keyframe) < sizeAt+4 {
			return h, errors.New("a VP8 keyframe is too short")
		}
		h.Width, h.Height = int(binary.LittleEndian.Uint16(keyframe[sizeAt:])&sizeBits), int(binary.LittleEndian.Uint16(keyframe[sizeAt+2:])&sizeBits)
		return h, nil
	}
	var units av1.Bitstream
	if err := units.Unmarshal(keyframe); err != nil {
		return h, err
	}
	for _, unit := range units {
		var sequence av1.SequenceHeader
		if sequence.Unmarshal(unit) == nil && len(sequence.SeqLevelIdx) > 0 {
			sized, err := av1.Bitstream{unit}.Marshal()
			h.Width, h.Height = sequence.Width(), sequence.Height()
			// An av1C record. The SDP allows only profile 0, and browsers send its 4:2:0 in 8 bits.
			h.private = append([]byte{0x81, sequence.SeqProfile<<5 | sequence.SeqLevelIdx[0], 0x0c, 0}, sized...)
			return h, err
		}
	}
	return h, errors.New("an AV1 keyframe has no sequence header")
}

type container struct {
	Header  *webm.EBMLHeader   `ebml:"EBML"`
	Segment webm.SegmentStream `ebml:"Segment,size=unknown"`
}

// write begins a file, which clusters then make as long as is wanted.
func (h header) write(w io.Writer, lengthMS int64) error {
	const videoTrack, audioTrack = 1, 2
	entry := webm.TrackEntry{TrackNumber: 1, TrackUID: 1, TrackType: videoTrack, CodecPrivate: h.private}
	entry.CodecID = map[track.Codec]string{track.Opus: "A_OPUS", track.VP8: "V_VP8", track.AV1: "V_AV1"}[h.Codec]
	if h.Codec == track.Opus {
		entry.TrackType, entry.Audio = audioTrack, &webm.Audio{SamplingFrequency: 48_000, Channels: 2}
	} else {
		entry.Video = &webm.Video{PixelWidth: uint64(h.Width), PixelHeight: uint64(h.Height)}
	}
	return ebml.Marshal(&container{webm.DefaultEBMLHeader, webm.SegmentStream{
		Info:   webm.Info{TimecodeScale: 1_000_000, MuxingApp: "ebml-go", WritingApp: "Brightrelay", Duration: float64(lengthMS)},
		Tracks: webm.Tracks{TrackEntry: []webm.TrackEntry{entry}},
	}}, w)
}

// longestCluster is within the 16 bits of a block's time.
const longestCluster = 30_000

// writeFrames appends frames whose times do not go back, and are not below zero.
func writeFrames(w io.Writer, frames []frame) error {
	var clusters struct {
		Cluster []webm.Cluster `ebml:"Cluster,size=unknown"` // to learn a size, the library would copy all once more
	}
	var open *webm.Cluster
	for _, f := range frames {
		if open == nil || f.at-int64(open.Timecode) > longestCluster {
			clusters.Cluster = append(clusters.Cluster, webm.Cluster{Timecode: uint64(f.at)})
			open = &clusters.Cluster[len(clusters.Cluster)-1]
		}
		open.SimpleBlock = append(open.SimpleBlock, ebml.Block{TrackNumber: 1, Timecode: int16(f.at - int64(open.Timecode)), Keyframe: f.key, Data: [][]byte{f.data}})
	}
	return ebml.Marshal(&clusters, w)
}

func readFile(data []byte) (private []byte, frames []frame, err error) {
	var file struct {
		Header  webm.EBMLHeader `ebml:"EBML"`
		Segment webm.Segment    `ebml:"Segment"`
	}
	if err := ebml.Unmarshal(bytes.NewReader(data), &file); err != nil {
		return nil, nil, err
	}
	for _, cluster := range file.Segment.Cluster {
		for _, block := range cluster.SimpleBlock {
			frames = append(frames, frame{int64(cluster.Timecode) + int64(block.Timecode), block.Keyframe, bytes.Join(block.Data, nil)})
		}
	}
	if len(file.Segment.Tracks.TrackEntry) != 1 || len(frames) == 0 {
		return nil, nil, errors.New("it has no frames")
	}
	return file.Segment.Tracks.TrackEntry[0].CodecPrivate, frames, nil
}

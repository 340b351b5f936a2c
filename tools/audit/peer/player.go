package peer

import (
	"maps"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/webrtc/v4"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	// patience is how long a picture may be stuck before a keyframe is asked for.
	// By then the default age limit has passed.
	patience = 500 * time.Millisecond
	// greedReach is how many packets back a greedy client asks for, well past any age limit.
	greedReach = 160
)

// decoder tells which frames a real one could show.
type decoder struct {
	shown   uint32 // Zero before the first keyframe.
	waiting map[uint32]map[uint8]part
}

// add reports whether the picture moved on.
func (d *decoder) add(p part) bool {
	if p.frame <= d.shown {
		return false
	}
	if d.waiting[p.frame] == nil {
		d.waiting[p.frame] = map[uint8]part{}
	}
	d.waiting[p.frame][p.index] = p
	if !d.whole(p.frame) || (!p.key && (d.shown == 0 || p.frame != d.shown+1)) {
		return false
	}
	for d.shown = p.frame; d.whole(d.shown + 1); {
		d.shown++
	}
	maps.DeleteFunc(d.waiting, func(frame uint32, _ map[uint8]part) bool { return frame <= d.shown })
	return true
}

func (d *decoder) whole(frame uint32) bool {
	first, ok := d.waiting[frame][0]
	return ok && len(d.waiting[frame]) == int(first.count)
}

// play reads a track to its end.
func (m *media) play(track *webrtc.TrackRemote, receiver *webrtc.RTPReceiver) {
	go readFeedback(receiver.ReadRTCP, func(rtcp.Packet) {})
	ssrc := uint32(track.SSRC())
	pictures := decoder{waiting: map[uint32]map[uint8]part{}}
	askAt := time.Now().Add(patience)
	for {
		packet, _, err := track.ReadRTP()
		if err != nil {
			return
		}
		if m.habits.Greedy && packet.SequenceNumber%8 == 0 {
			m.askForEverything(ssrc, packet.SequenceNumber)
		}
		if track.Kind() == webrtc.RTPCodecTypeAudio {
			m.tap.played(ssrc, record.Audio)
			continue
		}
		if p, ok := readPart(packet.Payload); ok && pictures.add(p) {
			m.tap.played(ssrc, record.Video)
			askAt = time.Now().Add(patience)
		} else if time.Now().After(askAt) {
			m.feedBack(&rtcp.PictureLossIndication{MediaSSRC: ssrc})
			askAt = time.Now().Add(keyframeSpacing)
		}
	}
}

// askForEverything reports as lost what has arrived, what has aged out and what is not sent yet.
func (m *media) askForEverything(ssrc uint32, newest uint16) {
	nack := rtcp.TransportLayerNack{MediaSSRC: ssrc}
	for back := 0; back <= greedReach; back += 16 {
		nack.Nacks = append(nack.Nacks, rtcp.NackPair{PacketID: newest - uint16(back), LostPackets: 0xffff})
	}
	m.feedBack(&nack)
}

func (m *media) feedBack(packets ...rtcp.Packet) {
	_ = m.connection.WriteRTCP(packets) // A closed session sends nothing.
}

package wire

// StartsFrame reports whether a VP8 payload (RFC 7741) is the first packet of a frame.
func StartsFrame(payload []byte) bool {
	const startOfPartition, partitionIndex = 0x10, 0x07
	return len(payload) > 0 && payload[0]&(startOfPartition|partitionIndex) == startOfPartition
}

// StartsKeyframe reports whether a VP8 payload is the first packet of a keyframe.
func StartsKeyframe(payload []byte) bool {
	const extended = 0x80
	if len(payload) < 2 || !StartsFrame(payload) {
		return false
	}
	at := 1
	if payload[0]&extended != 0 {
		const pictureID, longPictureID, tl0Index, layerOrKeyIndex = 0x80, 0x80, 0x40, 0x30
		present := payload[1]
		at++
		if present&pictureID != 0 {
			if at < len(payload) && payload[at]&longPictureID != 0 {
				at++
			}
			at++
		}
		if present&tl0Index != 0 {
			at++
		}
		if present&layerOrKeyIndex != 0 {
			at++
		}
	}
	const deltaFrame = 0x01
	return at < len(payload) && payload[at]&deltaFrame == 0
}

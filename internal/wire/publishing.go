package wire

// AppendAudioLevel adds a level in -dBov (RFC 6464) to a header with no two-byte extensions.
func AppendAudioLevel(header []byte, level uint8) []byte {
	const silence = 127
	header, _ = growBlock(header)
	return append(header, ExtensionAudioLevel<<4, min(level, silence), 0, 0)
}

// StartsFrame reports whether a VP8 payload (RFC 7741) is the first packet of a frame.
func StartsFrame(payload []byte) bool {
	const startOfPartition, partitionIndex = 0x10, 0x07
	return len(payload) > 0 && payload[0]&(startOfPartition|partitionIndex) == startOfPartition
}

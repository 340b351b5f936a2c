package wire

import "github.com/brightbay/brightrelay/internal/codec"

// StartsFrame reports whether a VP8 payload (RFC 7741) is the first packet of a frame.
func StartsFrame(payload []byte) bool { return codec.StartsVP8Frame(payload) }

// StartsKeyframe reports whether a VP8 payload is the first packet of a keyframe.
func StartsKeyframe(payload []byte) bool { return codec.VP8.StartsKeyframe(payload) }

// Package interop holds tests in which a WebRTC stack that shares no code with
// the relay's packet path joins a real node.
package interop

// Package clienthooks is what this module's load tests, recorder and gateway may ask of the Go client
// beyond its public API. The client looks for these interfaces on its Network and Paths.
package clienthooks

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// Conduct makes a client repeatable, more like a browser, or worse than one. None of that
// helps an application, so only load tests set it: journal/switches.md.
type Conduct struct {
	// Seed, unless zero, fixes the timers' phases and the first sequence numbers.
	Seed uint64
	// These go to its endpoint.Config.
	FirstSeq                  *uint16
	Quirks                    endpoint.Quirks
	Browser, ReportsOnRequest bool
	// OnNeeds, if set, makes the client adaptive, as the SDK is: it takes every encoding of a video
	// that it shows, may view one as track.Covered, and is told which of its own somebody needs.
	OnNeeds func(track.Needs)
	// RawStarts delivers a new video from whichever packet comes first, so that the relay's start can be judged.
	RawStarts bool
	// NoCopies sends sound as it is written, for a stand-in that models the copies itself.
	NoCopies bool
	// NoStandby keeps no connections with standbys, so that every failover is cold.
	NoStandby bool
	// NoChannel signals by WebSocket alone, as a client without DTLS 1.3 does.
	NoChannel bool
	// Lies makes the client keep telling the standby that a healthy owner cannot be reached.
	Lies bool
	// Wake, if set, is called from any goroutine when work becomes Pending. It must not block.
	Wake func()
}

// Director is a Network that sets its client's Conduct.
type Director interface{ Conduct() Conduct }

// Recorder is the Network of a client for whose frames nobody waits: see endpoint.Config.
type Recorder interface{ Records() }

// ScreenWatcher is a Network that must tell a lost screen from a still one. Poll calls it often while a member's latest picture is missing.
type ScreenWatcher interface{ LacksScreen(member string) }

// Tunneller is a Network that takes its Paths through TURN by itself. It is told a relay's servers just before it opens Paths to it.
type Tunneller interface{ OfferedTURN([]protocol.ICEServer) }

// Inspector is a Path that reads the traffic which it carries.
type Inspector interface {
	// Publishes is called before any packet is sent.
	Publishes(tracks []track.Track)
	// Secured is called once the handshake has ended.
	Secured(keys transport.Keys, receive ReceiveOpened)
	// SendRTP takes the place of Send for RTP, and shows what the datagram holds.
	SendRTP(datagram, plain []byte)
}

// ReceiveOpened takes the place of Flow.Receive for an RTP packet that the Inspector has
// decrypted, under the given SRTP index. It may overwrite the packet.
type ReceiveOpened func(arrival time.Duration, plain []byte, index uint64)

type readerKey struct{}

// WithReader is the context of a Join whose OnMessage only passes messages on: see message.Endpoint's Read.
func WithReader(ctx context.Context, read func() uint64) context.Context {
	return context.WithValue(ctx, readerKey{}, read)
}

// Reader returns what WithReader was given, or nil.
func Reader(ctx context.Context) func() uint64 {
	read, _ := ctx.Value(readerKey{}).(func() uint64)
	return read
}

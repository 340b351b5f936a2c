package transport

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/dtls/v4/pkg/protocol"
)

// The source stands for ffmpeg, which must get no DTLS once it has finished, and repeats nothing after that.
func TestASourceThatHasFinishedGetsNoMoreDTLS(t *testing.T) {
	for _, losesFinished := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const delay = 150 * time.Millisecond // each way, so every flight outlasts its timer
			gateway, source := newSide(t), newSide(t)
			var finished atomic.Bool
			var strays, sent atomic.Int64
			source.handshake.Store(StartHandshake(HandshakeConfig{
				Identity: source.identity, Peer: gateway.identity.Fingerprint, AllowsCM: true, Workers: NewWorkers(1), newest: protocol.Version1_2,
				Send: func(datagram []byte) {
					if !losesFinished || protocol.ContentType(datagram[0]) != protocol.ContentTypeChangeCipherSpec {
						time.AfterFunc(delay, func() { gateway.handshake.Load().Receive(datagram) })
					}
				},
				Done: func(keys Keys, err error) {
					finished.Store(true)
					time.AfterFunc(delay+time.Millisecond, gateway.handshake.Load().PeerSends)
					source.done <- outcome{keys, err}
				},
			}))
			gateway.handshake.Store(StartHandshake(HandshakeConfig{
				Identity: gateway.identity, Peer: source.identity.Fingerprint, Relay: true, AllowsCM: true, Stays: true, Workers: NewWorkers(1),
				Send: func(datagram []byte) {
					// The link keeps their order, also of two that leave at one instant.
					time.AfterFunc(delay+time.Duration(sent.Add(1)), func() {
						if finished.Load() {
							strays.Add(1)
						}
						source.handshake.Load().Receive(datagram)
					})
				},
				Done: func(keys Keys, err error) { gateway.done <- outcome{keys, err} },
			}))
			ours, theirs := <-gateway.done, <-source.done
			time.Sleep(time.Minute)
			if h := gateway.handshake.Load(); ours.err != nil || theirs.err != nil || ours.keys.Receive != theirs.keys.Send || strays.Load() > 0 || h.PeerClosed() {
				t.Errorf("with its Finished lost (%v): %v, %v, and %d datagrams too many", losesFinished, ours.err, theirs.err, strays.Load())
			}
			gateway.handshake.Load().CloseAndNotify()
			time.Sleep(time.Second)
		})
	}
}

// pion ends its reads before it writes the notice, so the end of the reads must not end the link.
func TestASourceHearsOfTheClose(t *testing.T) {
	for name, c := range map[string]struct {
		version protocol.Version
		late    time.Duration // the source's Finished, behind its media
	}{
		"DTLS 1.2": {version: protocol.Version1_2}, "DTLS 1.3": {version: protocol.Version1_3},
		"a late Finished": {protocol.Version1_2, 2 * finishedWithin},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				gateway, source := newSide(t), newSide(t)
				source.handshake.Store(StartHandshake(HandshakeConfig{
					Identity: source.identity, Peer: gateway.identity.Fingerprint, Stays: true, Workers: NewWorkers(1), newest: c.version,
					Send: func(datagram []byte) {
						delay := time.Millisecond
						if protocol.ContentType(datagram[0]) == protocol.ContentTypeChangeCipherSpec {
							delay += c.late
						}
						time.AfterFunc(delay, func() { gateway.handshake.Load().Receive(datagram) })
					},
					Done: func(keys Keys, err error) { source.done <- outcome{keys, err} },
				}))
				gateway.handshake.Store(StartHandshake(HandshakeConfig{
					Identity: gateway.identity, Peer: source.identity.Fingerprint, Relay: true, Stays: true, Workers: NewWorkers(1),
					Send: func(datagram []byte) {
						time.AfterFunc(time.Millisecond, func() { source.handshake.Load().Receive(datagram) })
					},
					Done: func(keys Keys, err error) { gateway.done <- outcome{keys, err} },
				}))
				theirs, h := <-source.done, gateway.handshake.Load()
				h.PeerSends()
				if ours := <-gateway.done; ours.err != nil || theirs.err != nil {
					t.Fatal(ours.err, theirs.err)
				}
				time.Sleep(time.Minute)
				h.CloseAndNotify()
				time.Sleep(time.Second)
				other := source.handshake.Load()
				if !other.PeerClosed() || other.Ended() {
					t.Errorf("the source has heard: %v, and its link has ended with its reads: %v", other.PeerClosed(), other.Ended())
				}
				other.Close()
				time.Sleep(time.Second)
			})
		})
	}
}

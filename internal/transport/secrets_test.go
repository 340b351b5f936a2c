package transport

import (
	"bytes"
	"context"
	"testing"

	"github.com/pion/dtls/v4/pkg/protocol"
)

func shakeForChannel(t *testing.T, clientsNewest protocol.Version) (relay, client Keys) {
	sides := []*side{newSide(t), newSide(t)}
	for i, s := range sides {
		peer := sides[1-i]
		config := HandshakeConfig{
			Identity: s.identity, Peer: peer.identity.Fingerprint, Relay: i == 1, Channel: true, Workers: NewWorkers(1),
			Send: func(datagram []byte) {
				if h := peer.handshake.Load(); h != nil {
					h.Receive(datagram)
				}
			},
			Done: func(keys Keys, err error) { s.done <- outcome{keys, err} },
		}
		if i == 0 {
			config.newest = clientsNewest
		}
		s.handshake.Store(StartHandshake(config))
		t.Cleanup(s.handshake.Load().Close)
	}
	c, r := <-sides[0].done, <-sides[1].done
	if c.err != nil || r.err != nil {
		t.Fatal(c.err, r.err)
	}
	return r.keys, c.keys
}

func TestBothSidesAgreeOnTrafficSecrets(t *testing.T) {
	relay, client := shakeForChannel(t, protocol.Version1_3)
	r, c := relay.Traffic, client.Traffic
	if len(r.Send) != 32 || !bytes.Equal(r.Send, c.Receive) || !bytes.Equal(r.Receive, c.Send) || bytes.Equal(r.Send, r.Receive) {
		t.Errorf("the relay has %x, and the client %x", r, c)
	}
}

func TestAPeerOfDTLS12ConnectsWithoutAChannel(t *testing.T) {
	if relay, client := shakeForChannel(t, protocol.Version1_2); relay.Traffic != nil || client.Traffic != nil || relay.Send != client.Receive {
		t.Errorf("the relay has %+v", relay)
	}
}

func TestHandshakeStopsShortOfTheChannelsRecordNumbers(t *testing.T) {
	record := append([]byte{0x2f, 0, 0, 0, 17}, make([]byte, 17)...)
	records := 0
	l := link{ctx: context.Background(), copies: 1, send: func(datagram []byte) { records += len(datagram) / len(record) }}
	for range ReservedRecords {
		if _, err := l.WriteTo(bytes.Repeat(record, 2), nil); err != nil {
			t.Fatal(err)
		}
	}
	if records != ReservedRecords {
		t.Errorf("%d records left", records)
	}
}

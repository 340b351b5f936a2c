package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/dtls/v4"
	"github.com/pion/dtls/v4/pkg/protocol"
	"github.com/pion/transport/v5/deadline"
)

// These play a client that does not keep to the protocol. A synctest bubble fails if a goroutine is left in it.

const recordHeader, changeCipherSpec, handshakeRecord, serverHelloDone = 13, 20, 22, 14

// records splits a datagram. One with DTLS 1.3's short header takes all the rest.
func records(datagram []byte) (all [][]byte) {
	for len(datagram) > 0 {
		size := len(datagram)
		if size >= recordHeader && datagram[0] < 32 {
			size = min(size, recordHeader+int(binary.BigEndian.Uint16(datagram[11:])))
		}
		all, datagram = append(all, bytes.Clone(datagram[:size])), datagram[size:]
	}
	return all
}

// shake runs the relay's handshake against a client whose datagrams are rewritten, and returns how it ended.
// An honest client must then be able to connect through the same worker at once.
func shake(t *testing.T, version protocol.Version, client *Identity, expected Fingerprint, rewrite func(datagram []byte) [][]byte) error {
	workers, relay := NewWorkers(1), newSide(t)
	run := func(client *Identity, expected Fingerprint, rewrite func([]byte) [][]byte) error {
		var mu sync.Mutex
		var atRelay *Handshake
		atClient := StartHandshake(HandshakeConfig{
			Identity: client, Peer: relay.identity.Fingerprint, Workers: NewWorkers(1), newest: version, Done: func(Keys, error) {},
			Send: func(datagram []byte) {
				mu.Lock()
				defer mu.Unlock()
				for _, rewritten := range rewrite(datagram) {
					atRelay.Receive(rewritten)
				}
			},
		})
		mu.Lock()
		atRelay = StartHandshake(HandshakeConfig{
			Identity: relay.identity, Peer: expected, Relay: true, Workers: workers,
			Send: func(datagram []byte) { atClient.Receive(datagram) },
			Done: func(keys Keys, err error) { relay.done <- outcome{keys, err} },
		})
		mu.Unlock()
		t.Cleanup(atClient.Close)
		t.Cleanup(atRelay.Close)
		select {
		case got := <-relay.done:
			return got.err
		case <-time.After(HandshakeTimeout + time.Second):
			t.Fatal("the handshake never ends")
			return nil
		}
	}
	err := run(client, expected, rewrite)
	synctest.Wait()
	honest, began := newSide(t).identity, time.Now()
	if err := run(honest, honest.Fingerprint, func(d []byte) [][]byte { return [][]byte{d} }); err != nil || time.Since(began) > retransmitInterval {
		t.Errorf("the next client's handshake took %v: %v", time.Since(began), err)
	}
	return err
}

func TestALastFlightOutOfOrderBesideARepeatedRecordConnects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var helloDone []byte
		played, client := false, newSide(t).identity
		err := shake(t, protocol.Version1_2, client, client.Fingerprint, func(datagram []byte) [][]byte {
			all := records(datagram)
			if last := all[len(all)-1]; all[0][0] != changeCipherSpec {
				if last[0] == handshakeRecord && last[recordHeader] == serverHelloDone {
					helloDone = last
				}
				return [][]byte{datagram}
			}
			if played {
				return nil
			}
			played = true
			change, finished := all[0], all[1]
			copy(helloDone[5:11], change[5:11]) // a repeat takes the next record number
			change[10]++
			return [][]byte{finished, slices.Concat(helloDone, change), finished, finished, finished}
		})
		if err != nil || !played {
			t.Errorf("played %v: %v", played, err)
		}
	})
}

// meddle reorders, repeats, renumbers, joins and damages the records of a client's first datagrams.
func meddle(seed uint64) func([]byte) [][]byte {
	random, left := rand.New(rand.NewPCG(seed, 0)), 8
	var seen [][]byte
	return func(datagram []byte) (out [][]byte) {
		if left--; left < 0 {
			return [][]byte{datagram}
		}
		fresh := records(datagram)
		seen = append(seen, fresh...)
		for range random.IntN(4) {
			fresh = append(fresh, bytes.Clone(seen[random.IntN(len(seen))]))
		}
		random.Shuffle(len(fresh), func(i, j int) { fresh[i], fresh[j] = fresh[j], fresh[i] })
		for _, record := range fresh {
			record = bytes.Clone(record)
			switch luck := random.IntN(20); {
			case luck == 0:
				record[random.IntN(len(record))] ^= 1 << random.IntN(8)
			case luck < 5 && len(record) > recordHeader && record[0] < 32:
				record[10] += byte(random.IntN(30))
			}
			if len(out) > 0 && random.IntN(2) == 0 {
				out[len(out)-1] = append(out[len(out)-1], record...)
			} else {
				out = append(out, record)
			}
		}
		return out
	}
}

// join takes an answer as the relay does, through the handshake to the first probes, and reports whether it connected.
func join(t *testing.T, find, replacement string, seed uint64) (connected bool) {
	synctest.Test(t, func(t *testing.T) {
		client, written := newSide(t).identity, *sampleAnswer
		written.Fingerprint = client.Fingerprint
		answer, err := ParseAnswer(strings.Replace(written.Marshal(sampleOffer), find, replacement, 1), sampleOffer)
		if err != nil {
			return
		}
		version := []protocol.Version{protocol.Version1_2, protocol.Version1_3}[seed%2]
		connected = shake(t, version, client, answer.Fingerprint, meddle(seed)) == nil
		const large = 1224
		relay := NewCredentials()
		for _, probe := range [][]byte{Lite.NewProbe(relay, answer.ICE, CheckID{}), Lite.NewLargeProbe(relay, answer.ICE, CheckID{}, large)} {
			if len(probe) > large || !IsReply(AnswerProbe(probe, answer.ICE), answer.ICE) {
				t.Errorf("a probe of %d bytes, which is too large or cannot be answered", len(probe))
			}
		}
	})
	return connected
}

func FuzzJoin(f *testing.F) {
	for _, find := range []string{"client", "secret", "sha-256", "passive", "a=ssrc:21"} {
		for _, size := range []int{0, maxCredential, 600, 2000} {
			f.Add(find, strings.Repeat("x", size), uint64(size+len(find)))
		}
	}
	f.Fuzz(func(t *testing.T, find, replacement string, seed uint64) { join(t, find, replacement, seed) })
}

func TestNoOrderOfRecordsHangsAHandshake(t *testing.T) {
	const first, seeds = 2200, 150 // one of these hangs pion's DetachedConn
	connected := 0
	for seed := range uint64(seeds) {
		if join(t, "", "", first+seed) {
			connected++
		}
	}
	if connected < seeds/10 {
		t.Errorf("only %d of %d got as far as the last flight", connected, seeds)
	}
}

func TestICECredentialsAreBounded(t *testing.T) {
	for _, find := range []string{sampleAnswer.ICE.Ufrag, sampleAnswer.ICE.Password} {
		for size, taken := range map[int]bool{256: true, 257: false} {
			text := strings.Replace(sampleAnswer.Marshal(sampleOffer), find, strings.Repeat("x", size), 1)
			if _, err := ParseAnswer(text, sampleOffer); (err == nil) != taken {
				t.Errorf("%d characters in place of %q: %v", size, find, err)
			}
		}
	}
}

func TestAHandshakeThatCanNeverWorkNamesItsCause(t *testing.T) {
	gcm, other := dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM), dtls.WithSRTPProtectionProfiles(dtls.SRTP_AES128_CM_HMAC_SHA1_80)
	noSRTP := dtls.WithInsecureSkipVerify(true)
	for name, test := range map[string]struct {
		option   dtls.Option
		isClient bool
		want     string // or it is no misfit
	}{
		"no GCM":      {other, false, "AEAD_AES_128_GCM"},
		"no SRTP":     {noSRTP, false, "AEAD_AES_128_GCM"},
		"also active": {gcm, true, "a=setup:active"},
		"gives up":    {},
	} {
		synctest.Test(t, func(t *testing.T) {
			relay, peer, inbound := newSide(t), newSide(t).identity, make(chan []byte, 1000)
			h := StartHandshake(HandshakeConfig{
				Identity: relay.identity, Peer: peer.Fingerprint, Relay: true, Workers: NewWorkers(1),
				Send: func(datagram []byte) { inbound <- datagram }, Done: func(keys Keys, err error) { relay.done <- outcome{keys, err} },
			})
			defer h.Close()
			socket := &link{ctx: t.Context(), inbound: inbound, send: func(d []byte) { h.Receive(d) }, copies: 1, workers: NewWorkers(1), readBy: deadline.New()}
			shake := func(conn *dtls.Conn, _ error) { _, _ = conn.HandshakeContext(t.Context()), conn.Close() }
			switch {
			case test.option == nil:
				h.Receive([]byte{21, 254, 253, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2, 1, 0}) // close_notify
			case test.isClient:
				go shake(dtls.Client(socket, nowhere, test.option))
			default:
				go shake(dtls.Server(socket, nowhere, dtls.WithCertificates(peer.certificate), test.option))
			}
			err := (<-relay.done).err
			if err == nil || errors.Is(err, ErrMisfit) != (test.want != "") || !strings.Contains(err.Error(), test.want) {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

package dtlsclient

import (
	"bytes"
	"crypto"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/pion/dtls/v4/pkg/crypto/selfsign"
	"github.com/pion/dtls/v4/pkg/protocol"
	"github.com/pion/dtls/v4/pkg/protocol/handshake"
	"github.com/pion/dtls/v4/pkg/protocol/recordlayer"

	"github.com/brightbay/brightrelay/internal/transport/dtlsrecord"
)

const messageHeaderSize = 12

// impostor has another's public key, and signs with its own.
type impostor struct {
	crypto.Signer
	claimed crypto.PublicKey
}

func (i impostor) Public() crypto.PublicKey { return i.claimed }

func TestACertificateWithoutItsKeyIsRefused(t *testing.T) {
	inEachVersion(t, "impostor", func(t *testing.T, version protocol.Version) {
		r := newRig(version)
		r.certificate.PrivateKey = impostor{must(selfsign.GenerateSelfSigned()).PrivateKey.(crypto.Signer), theirs.PrivateKey.(crypto.Signer).Public()}
		if _, err := r.run(t); !errors.Is(err, errSignature) {
			t.Error(err)
		}
	})
}

func TestADowngradeIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(protocol.Version1_3)
		r.up = func(datagram []byte) [][]byte {
			return pass(bytes.Replace(datagram, []byte{4, 0xfe, 0xfc, 0xfe, 0xfd}, []byte{4, 0xfe, 0xfd, 0xfe, 0xfd}, 1))
		}
		if _, err := r.run(t); !errors.Is(err, errVersion) {
			t.Error(err)
		}
	})
}

// rewrite has the server itself lie: it edits each of its messages, with header, under its own keys. A record may then leave in the clear.
func (r *rig) rewrite(edit func(*record)) {
	var mu sync.Mutex
	var theirRandom []byte
	var read, write records
	r.down = func(datagram []byte) [][]byte {
		mu.Lock()
		defer mu.Unlock()
		var out []byte
		for _, raw := range must(recordlayer.UnpackDatagram(datagram, recordlayer.UnpackDatagramConfig{})) {
			if secret, master := r.logged("SERVER_HANDSHAKE_TRAFFIC_SECRET"), r.logged("CLIENT_RANDOM"); secret != nil && raw[0] >= 32 {
				read.their13, write.own13 = new(dtlsrecord.NewKeys(secret)), new(dtlsrecord.NewKeys(secret))
			} else if master != nil {
				block := expand12(master, "key expansion", slices.Concat(theirRandom, r.logged("random")), 40)
				read.their12, write.own12 = newKeys12(block[16:32], block[36:]), newKeys12(block[16:32], block[36:])
			} else {
				read.their13 = nil
			}
			read.add(bytes.Clone(raw))
			opened, ok := read.next()
			if !ok {
				out = append(out, raw...)
				continue
			}
			if opened.kind == protocol.ContentTypeHandshake {
				if handshake.Type(opened.content[0]) == handshake.TypeServerHello {
					theirRandom = bytes.Clone(opened.content[messageHeaderSize+2:][:randomSize])
				}
				edit(&opened)
			}
			out = write.append(out, opened)
		}
		return pass(out)
	}
}

var serversMessages = map[protocol.Version][]handshake.Type{
	protocol.Version1_2: {
		handshake.TypeServerHello, handshake.TypeCertificate, handshake.TypeServerKeyExchange, handshake.TypeCertificateRequest,
		handshake.TypeServerHelloDone, handshake.TypeFinished,
	},
	protocol.Version1_3: {
		handshake.TypeServerHello, handshake.TypeEncryptedExtensions, handshake.TypeCertificateRequest, handshake.TypeCertificate,
		handshake.TypeCertificateVerify, handshake.TypeFinished,
	},
}

func TestRewritingNothingSpoilsNothing(t *testing.T) {
	inEachVersion(t, "same", func(t *testing.T, version protocol.Version) {
		r := newRig(version)
		var seen []handshake.Type
		r.rewrite(func(m *record) { seen = append(seen, handshake.Type(m.content[0])) })
		if agree(t, r); !slices.Equal(seen, serversMessages[version]) {
			t.Errorf("the server sent %v", seen)
		}
	})
}

func TestAWrongFinishedIsRefused(t *testing.T) {
	inEachVersion(t, "finished", func(t *testing.T, version protocol.Version) {
		r := newRig(version)
		r.rewrite(func(m *record) {
			if handshake.Type(m.content[0]) == handshake.TypeFinished {
				m.content[len(m.content)-1] ^= 1
			}
		})
		if _, err := r.run(t); !errors.Is(err, errFinished) {
			t.Error(err)
		}
	})
}

func TestNoMessageMayBeLeftOut(t *testing.T) {
	for version, kinds := range serversMessages {
		for skipped, kind := range kinds {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(version)
				r.rewrite(func(m *record) {
					if number := int(m.content[5]); number == skipped {
						m.content = nil
					} else if number > skipped {
						m.content[5]--
					}
				})
				if _, err := r.run(t); err == nil {
					t.Errorf("version %v connects without %v", version, kind)
				}
			})
		}
	}
}

func TestAMessageInTheClearCannotStandForAnEncryptedOne(t *testing.T) {
	for version, kinds := range serversMessages {
		for _, kind := range kinds[1:] {
			if version == protocol.Version1_2 && kind != handshake.TypeFinished {
				continue
			}
			synctest.Test(t, func(t *testing.T) {
				r := newRig(version)
				r.rewrite(func(m *record) {
					if handshake.Type(m.content[0]) == kind {
						m.epoch = 0
					}
				})
				// Each order is tried, since such a record may also wait for the keys.
				forward, reversed := r.down, false
				r.down = func(datagram []byte) [][]byte {
					all := must(recordlayer.UnpackDatagram(forward(datagram)[0], recordlayer.UnpackDatagramConfig{}))
					if reversed = !reversed; reversed {
						slices.Reverse(all)
					}
					return all
				}
				if _, err := r.run(t); !errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("version %v with %v in the clear: %v", version, kind, err)
				}
			})
		}
	}
}

// FuzzAChangedMessageNeverConnects changes one byte of the body of one message.
func FuzzAChangedMessageNeverConnects(f *testing.F) {
	for number := range uint8(6) {
		for _, at := range []uint16{0, 1, 3, 5, 34, 35, 37, 41, 50, 69, 71, 200} {
			f.Add(true, number, at, uint8(at)|1)
			f.Add(false, number, at, uint8(at)|1)
		}
	}
	f.Fuzz(func(t *testing.T, is13 bool, number uint8, at uint16, change uint8) {
		synctest.Test(t, func(t *testing.T) {
			r, changed := newRig(protocol.Version1_2), false
			if is13 {
				r.version = protocol.Version1_3
			}
			r.rewrite(func(m *record) {
				if body := m.content[messageHeaderSize:]; m.content[5] == number%6 && len(body) > 0 && change != 0 {
					body[int(at)%len(body)] ^= change
					changed = true
				}
			})
			if _, err := r.run(t); err == nil && changed {
				t.Error("it connects")
			}
		})
	})
}

// playback is a Link that brings some datagrams, and ends.
type playback [][]byte

func (p *playback) Send([]byte) {}

func (p *playback) Receive() (datagram []byte, err error) {
	if len(*p) == 0 {
		return nil, io.EOF
	}
	datagram, *p = bytes.Clone((*p)[0]), (*p)[1:]
	return datagram, nil
}

// FuzzDatagrams looks for a panic, which would end every call on the relay.
func FuzzDatagrams(f *testing.F) {
	hello := func(random []byte, suite uint16, extensions ...byte) []byte {
		m := message{kind: handshake.TypeServerHello, body: build(func(b *builder) {
			b.AddUint16(version12)
			b.AddBytes(random)
			b.AddUint8(0)
			b.AddUint16(suite)
			b.AddUint8(0)
			b.AddUint16LengthPrefixed(octets(extensions...))
		})}
		return new(records).append(nil, record{kind: protocol.ContentTypeHandshake, content: append(m.header(), m.body...)})
	}
	f.Add(hello(zeros[:], suite12ECDSA, 0, extSRTP, 0, 5, 0, 2, 0, 7, 0), []byte{22, 254, 253})
	f.Add(hello(retryRandom[:], suite13, 0, extVersions, 0, 2, 0xfe, 0xfc, 0, extCookie, 0, 3, 0, 1, 9), append([]byte{0x2e, 0, 0, 0, 17}, zeros[:17]...))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		config := Config{Key: ours.PrivateKey.(crypto.Signer), Profiles: []uint16{profile}, Accept: func([]byte) error { return nil }}
		if _, err := New(&playback{first, second}, config).Handshake(); err == nil {
			t.Error("a recording connects")
		}
	})
}

func TestAnAlertInTheClearCountsForNothingOnceThereAreKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(protocol.Version1_3)
		forged := new(records).append(nil, record{kind: protocol.ContentTypeAlert, content: []byte{2, 40}})
		r.down = func(datagram []byte) [][]byte {
			return slices.Insert(must(recordlayer.UnpackDatagram(datagram, recordlayer.UnpackDatagramConfig{})), 1, forged)
		}
		agree(t, r)
	})
}

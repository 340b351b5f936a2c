package srtp

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"testing"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

// vectorKey is that of the test vectors in RFC 7714, which start from the session key.
func vectorKey() sessionKey {
	block := must(aes.NewCipher(must(hex.DecodeString("000102030405060708090a0b0c0d0e0f"))))
	return sessionKey{aead: must(cipher.NewGCM(block)), salt: [SaltSize]byte([]byte("Quid pro quo"))}
}

func TestRTPVectorOfRFC7714(t *testing.T) {
	header, payload := must(hex.DecodeString("8040f17b8041f8d35501a0b2")), []byte("Gallia est omnis divisa in partes tres")
	want := must(hex.DecodeString("8040f17b8041f8d35501a0b2f24de3a3fb34de6cacba861c9d7e4bcabe633bd5" +
		"0d294e6f42a5f47a51c7d19b36de3adf8833899d7f27beb16a9152cf765ee4390cce"))
	sender, receiver := NewSender(key), NewReceiver(key)
	sender.rtp, receiver.rtp = vectorKey(), vectorKey()
	if got := sender.SealRTP(nil, header, payload, 0xf17b); !bytes.Equal(got, want) {
		t.Errorf("sealed as %x", got)
	}
	receiver.Expect(0x5501a0b2)
	if got, err := receiver.OpenRTP(nil, want); err != nil || !bytes.Equal(got, append(header, payload...)) {
		t.Errorf("opened as %x, %v", got, err)
	}
}

func TestRTCPVectorOfRFC7714(t *testing.T) {
	plain := must(hex.DecodeString("81c8000d4d6172734e5450314e545032525450200000042a0000e9304c756e61" +
		"deadbeefdeadbeefdeadbeefdeadbeefdeadbeef"))
	want := must(hex.DecodeString("81c8000d4d61727363e94885dcdab67ca727d7662f6b7e997ff5c0f76c06f32d" +
		"c676a5f1730d6fda4ce09b4686303ded0bb9275bc84aa45896cf4d2fc5abf87245d9eade800005d4"))
	sender, receiver := NewSender(key), NewReceiver(key)
	sender.rtcp, receiver.rtcp = vectorKey(), vectorKey()
	for range 0x5d4 { // the vector's index, if the first is zero
		sender.SealRTCP(nil, plain)
	}
	if got := sender.SealRTCP(nil, plain); !bytes.Equal(got, want) {
		t.Errorf("sealed as %x", got)
	}
	if got, err := receiver.OpenRTCP(nil, want); err != nil || !bytes.Equal(got, plain) {
		t.Errorf("opened as %x, %v", got, err)
	}
}

func TestKeyIsNotUsedPastTheLastRTCPIndex(t *testing.T) {
	sender, plain := NewSender(key), wire.AppendPLI(nil, 1, 2)
	sender.rtcpIndex = 1<<31 - 1
	if last := sender.SealRTCP(nil, plain); binary.BigEndian.Uint32(last[len(last)-4:]) != 1<<32-1 {
		t.Errorf("the last packet is %x", last)
	}
	for range 2 {
		if got := sender.SealRTCP(nil, plain); len(got) != 0 {
			t.Errorf("a spent key sealed %x", got)
		}
	}
}

func TestRecordingOfAForgottenRTCPSenderIsNeverNewest(t *testing.T) {
	sender, receiver := NewSender(key), NewReceiver(key)
	report := func(from uint32) []byte {
		packet := sender.SealRTCP(nil, wire.AppendPLI(nil, from, ssrc))
		must(receiver.OpenRTCP(nil, packet))
		return packet
	}
	recording := [][]byte{report(1), report(1)}
	for other := range uint32(2 * maxRTCPSources) {
		report(100 + other)
		if report(2); !receiver.Newest() {
			t.Fatal("the usual sender's packet is not the newest")
		}
	}
	for _, packet := range recording {
		if _, _ = receiver.OpenRTCP(nil, packet); receiver.Newest() {
			t.Error("a recording passed for new")
		}
	}
}

func TestRecordingOfAForgottenRTCPSenderIsAReplay(t *testing.T) {
	sender, receiver := NewSender(key), NewReceiver(key)
	report := func(from uint32) []byte {
		packet := sender.SealRTCP(nil, wire.AppendPLI(nil, from, ssrc))
		must(receiver.OpenRTCP(nil, packet))
		return packet
	}
	recording := report(1)
	for other := range uint32(maxRTCPSources) {
		report(100 + other)
	}
	if _, err := receiver.OpenRTCP(nil, recording); !errors.Is(err, ErrReplayed) {
		t.Errorf("got %v", err)
	}
	report(1)
}

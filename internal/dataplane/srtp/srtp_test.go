package srtp

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	pion "github.com/pion/srtp/v3"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

const ssrc = 0xdeadbeef

var key = MasterKey{Key: [KeySize]byte([]byte("0123456789abcdef")), Salt: [SaltSize]byte([]byte("salt of 12 b"))}

func reference() *pion.Context {
	return must(pion.CreateContext(key.Key[:], key.Salt[:], pion.ProtectionProfileAeadAes128Gcm))
}

func plainRTP(index uint64) (header, payload []byte) {
	header = wire.AppendRTPHeader(nil, wire.RTP{PayloadType: codec.VP8.PayloadType, Seq: uint16(index), SSRC: ssrc})
	if index%2 == 0 {
		header = wire.AppendTransportSeq(header, 7)
	}
	return header, bytes.Repeat([]byte{byte(index)}, int(index%300))
}

func sealed(index uint64) []byte {
	header, payload := plainRTP(index)
	return NewSender(key).SealRTP(nil, header, payload, index)
}

func newReceiver() *Receiver {
	r := NewReceiver(key)
	r.Expect(ssrc)
	return r
}

func TestRTPMatchesPionAcrossRollovers(t *testing.T) {
	theirs, receiver := reference(), newReceiver()
	for index := uint64(65000); index < 300000; index += 101 {
		header, payload := plainRTP(index)
		plain := slices.Concat(header, payload)
		want := must(theirs.EncryptRTP(nil, plain, nil))
		if !bytes.Equal(sealed(index), want) {
			t.Fatalf("index %d is sealed differently", index)
		}
		if got, err := receiver.OpenRTP(nil, want); err != nil || !bytes.Equal(got, plain) {
			t.Fatalf("index %d does not open: %v", index, err)
		}
	}
}

func TestRTCPWorksWithPionBothWays(t *testing.T) {
	sender, receiver, theirSender, theirReceiver := NewSender(key), NewReceiver(key), reference(), reference()
	for i := range uint32(3 * maxRTCPSources) {
		plain := wire.AppendPLI(nil, i, ssrc)
		if got, err := theirReceiver.DecryptRTCP(nil, sender.SealRTCP(nil, plain), nil); err != nil || !bytes.Equal(got, plain) {
			t.Fatalf("pion cannot open ours: %v", err)
		}
		packet := must(theirSender.EncryptRTCP(nil, plain, nil))
		if got, err := receiver.OpenRTCP(nil, packet); err != nil || !bytes.Equal(got, plain) {
			t.Fatalf("cannot open pion's: %v", err)
		}
		if _, err := receiver.OpenRTCP(nil, packet); !errors.Is(err, ErrReplayed) {
			t.Fatalf("a replay gave %v", err)
		}
	}
	if len(receiver.rtcpSources) != maxRTCPSources {
		t.Errorf("%d sources are kept", len(receiver.rtcpSources))
	}
}

func TestAnyChangedByteIsRefusedAndLeavesNoTrace(t *testing.T) {
	receiver := newReceiver()
	for packet, open := range map[string]func(_, _ []byte) ([]byte, error){
		string(sealed(50)): receiver.OpenRTP,
		string(NewSender(key).SealRTCP(nil, wire.AppendPLI(nil, 1, 2))): receiver.OpenRTCP,
	} {
		for i := range len(packet) {
			changed := []byte(packet)
			changed[i] ^= 0x80
			if plain, err := open(nil, changed); err == nil || plain != nil {
				t.Errorf("a change of byte %d was accepted", i)
			}
		}
		if _, err := open(nil, []byte(packet)); err != nil {
			t.Error(err)
		}
	}
}

func TestOnlyExpectedStreamsAreOpened(t *testing.T) {
	receiver := newReceiver()
	receiver.Forget(ssrc)
	if _, err := receiver.OpenRTP(nil, sealed(1)); !errors.Is(err, ErrUnknownSSRC) {
		t.Error(err)
	}
}

func TestStreamWhoseFirstPacketsWereLostAcrossTheWrap(t *testing.T) {
	receiver := newReceiver()
	if _, err := receiver.OpenRTP(nil, sealed(65540)); !errors.Is(err, ErrUnauthenticated) {
		t.Errorf("without TryNextRollover: %v", err)
	}
	receiver.TryNextRollover = true
	for _, index := range []uint64{65540, 65530, 65541} {
		if _, err := receiver.OpenRTP(nil, sealed(index)); err != nil || receiver.Newest() != (index != 65530) {
			t.Errorf("index %d: %v, newest %v", index, err, receiver.Newest())
		}
	}
}

func TestWindowAcceptsEachRecentIndexOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var w window
	seen, highest := map[uint64]bool{}, uint64(5000)
	seen[highest] = w.add(highest)
	for range 100000 {
		index := highest + 60 - random.Uint64N(windowSize+200)
		if random.IntN(500) == 0 {
			index = highest + random.Uint64N(2*windowSize)
		}
		want := !seen[index] && index+windowSize > highest
		if w.add(index) != want {
			t.Fatalf("index %d with highest %d: want %v", index, highest, want)
		}
		seen[index], highest = true, max(highest, index)
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(sealed(2))
	f.Add(NewSender(key).SealRTCP(nil, wire.AppendPLI(nil, 1, 2)))
	f.Fuzz(func(t *testing.T, packet []byte) {
		receiver := newReceiver()
		receiver.TryNextRollover = true
		if plain, err := receiver.OpenRTP(nil, packet); err == nil && len(plain) != len(packet)-wire.TagSize {
			t.Error("wrong RTP length")
		}
		if plain, err := receiver.OpenRTCP(nil, packet); err == nil && len(plain) != len(packet)-RTCPOverhead {
			t.Error("wrong RTCP length")
		}
	})
}

func TestAStreamThatIsExpectedAgainKeepsItsRolloverCount(t *testing.T) {
	receiver := newReceiver()
	for index := uint64(0); index < 200000; index += 20000 {
		if _, err := receiver.OpenRTP(nil, sealed(index)); err != nil {
			t.Fatalf("index %d: %v", index, err)
		}
		receiver.Forget(ssrc)
		receiver.Expect(ssrc)
	}
}

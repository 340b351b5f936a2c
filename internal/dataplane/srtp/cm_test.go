package srtp

import (
	"bytes"
	"slices"
	"testing"

	pion "github.com/pion/srtp/v3"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

var cmKey = MasterKey{Key: key.Key, Salt: key.Salt, CM: true, MoreSalt: [2]byte{'y', 't'}}

func cmReference() *pion.Context {
	return must(pion.CreateContext(cmKey.Key[:], slices.Concat(cmKey.Salt[:], cmKey.MoreSalt[:]), pion.ProtectionProfileAes128CmHmacSha1_80))
}

func TestCounterModeMatchesPion(t *testing.T) {
	sender, receiver, theirSender, theirReceiver := NewSender(cmKey), NewReceiver(cmKey), cmReference(), cmReference()
	receiver.Expect(ssrc)
	for index := uint64(65000); index < 300000; index += 101 {
		header, payload := plainRTP(index)
		payload = bytes.Repeat(payload, int(index%5))
		plain := slices.Concat(header, payload)
		want := must(theirSender.EncryptRTP(nil, plain, nil))
		if !bytes.Equal(sender.SealRTP(nil, header, payload, index), want) {
			t.Fatalf("index %d is sealed differently", index)
		}
		if got, err := receiver.OpenRTP(nil, want); err != nil || !bytes.Equal(got, plain) {
			t.Fatalf("index %d does not open: %v", index, err)
		}
		plain = wire.AppendPLI(nil, 1, uint32(index))
		if got, err := theirReceiver.DecryptRTCP(nil, sender.SealRTCP(nil, plain), nil); err != nil || !bytes.Equal(got, plain) {
			t.Fatalf("pion cannot open our RTCP: %v", err)
		}
		if got, err := receiver.OpenRTCP(nil, must(theirSender.EncryptRTCP(nil, plain, nil))); err != nil || !bytes.Equal(got, plain) {
			t.Fatalf("cannot open pion's RTCP: %v", err)
		}
	}
}

func TestCounterModeRefusesAChangedOrCutPacket(t *testing.T) {
	sender, receiver := NewSender(cmKey), NewReceiver(cmKey)
	receiver.Expect(ssrc)
	header, payload := plainRTP(50)
	for packet, open := range map[string]func(_, _ []byte) ([]byte, error){
		string(sender.SealRTP(nil, header, payload, 50)):        receiver.OpenRTP,
		string(sender.SealRTCP(nil, wire.AppendPLI(nil, 1, 2))): receiver.OpenRTCP,
	} {
		for i := range len(packet) {
			changed := []byte(packet)
			changed[i] ^= 0x80
			for _, bad := range [][]byte{changed, []byte(packet[:i])} {
				if plain, err := open(nil, bad); err == nil || plain != nil {
					t.Errorf("a change or a cut at byte %d was accepted", i)
				}
			}
		}
		if _, err := open(nil, []byte(packet)); err != nil {
			t.Error(err)
		}
	}
}

func TestCounterModeDoesNotAllocate(t *testing.T) {
	sender, header, payload, out := NewSender(cmKey), make([]byte, 24), make([]byte, 1150), make([]byte, 0, 1500)
	if n := testing.AllocsPerRun(100, func() { sender.SealRTP(out, header, payload, 1) }); n > 0 {
		t.Errorf("a packet takes %v allocations", n)
	}
}

func BenchmarkSealByProfile(b *testing.B) {
	for name, key := range map[string]MasterKey{"GCM": key, "CM": cmKey} {
		b.Run(name, func(b *testing.B) {
			sender, header, payload, out := NewSender(key), make([]byte, 24), make([]byte, 1150), make([]byte, 0, 1500)
			for i := uint64(0); b.Loop(); i++ {
				sender.SealRTP(out, header, payload, i)
			}
		})
	}
}

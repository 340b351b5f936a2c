package media

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pion "github.com/pion/srtp/v3"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/srtp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

// nonce is what must never seal two different packets.
type nonce struct {
	key   srtp.MasterKey
	ssrc  uint32
	index uint64
}

// sealedLink is an Output that encrypts, loses a little, and has pion decrypt the rest.
type sealedLink struct {
	recorder
	t        *testing.T
	random   *rand.Rand
	key      srtp.MasterKey
	sender   *srtp.Sender
	receiver *pion.Context
	sealed   map[nonce]uint32 // the checksum of what each has sealed
	received map[uint32]int   // by SSRC
}

func newSealedLink(t *testing.T, random *rand.Rand, sealed map[nonce]uint32) *sealedLink {
	l := &sealedLink{t: t, random: random, sealed: sealed, received: map[uint32]int{}}
	binary.BigEndian.PutUint64(l.key.Key[:], random.Uint64())
	var err error
	if l.receiver, err = pion.CreateContext(l.key.Key[:], l.key.Salt[:], pion.ProtectionProfileAeadAes128Gcm); err != nil {
		t.Fatal(err)
	}
	l.sender = srtp.NewSender(l.key)
	return l
}

func (l *sealedLink) SendRTP(header, payload []byte, index uint64, expires time.Duration) {
	l.recorder.SendRTP(header, payload, index, expires)
	plain := slices.Concat(header, payload)
	used, sum := nonce{l.key, binary.BigEndian.Uint32(header[8:]), index}, crc32.ChecksumIEEE(plain)
	if earlier, ok := l.sealed[used]; ok && (earlier != sum || expires == 0) {
		l.t.Fatalf("SSRC %d used index %d twice", used.ssrc, index)
	}
	if l.sealed[used] = sum; l.random.IntN(20) == 0 {
		return
	}
	if got, err := l.receiver.DecryptRTP(nil, l.sender.SealRTP(nil, header, payload, index), nil); err != nil || !bytes.Equal(got, plain) {
		l.t.Fatalf("SSRC %d, index %d: %v", used.ssrc, index, err)
	}
	l.received[used.ssrc]++
}

// hastyStream's numbers wrap every 16 s.
type hastyStream struct {
	ssrc  uint32
	codec *codec.Codec
	seq   uint16
}

const hastyPerTick = 20

func (s *hastyStream) publish(now time.Duration, from *Peer) {
	for range hastyPerTick {
		s.seq++
		h := wire.RTP{PayloadType: s.codec.PayloadType, Marker: true, Seq: s.seq, Timestamp: uint32(s.seq), SSRC: s.ssrc}
		const startOfFrame, keyframeEvery = 0x10, 256
		from.ReceiveRTP(now, append(wire.AppendRTPHeader(make([]byte, 0, 16), h), startOfFrame, byte(min(s.seq%keyframeEvery, 1))))
	}
}

// viewedStream is one such stream, and a viewer who connects again whenever it is desynced.
type viewedStream struct {
	*testing.T
	hastyStream
	random            *rand.Rand
	room              *Room
	publisher, viewer *Peer
	id                track.Source
	link              *sealedLink
	sealed            map[nonce]uint32
	now               time.Duration
}

func newViewedStream(t *testing.T, published track.Track, seed uint64) *viewedStream {
	v := &viewedStream{
		T: t, random: rand.New(rand.NewPCG(seed, 0)), room: NewCore(seed).NewRoom(DefaultBudget),
		id: published.Source, sealed: map[nonce]uint32{}, now: time.Minute,
	}
	v.hastyStream = hastyStream{ssrc: published.Encodings[0].SSRC, codec: codec.Named(published.Codec), seq: uint16(v.random.Uint32())}
	v.publisher = v.room.Join(v.now, PeerConfig{Tracks: []track.Track{published}, Output: &recorder{}})
	v.connect()
	return v
}

func (v *viewedStream) connect() {
	v.link = newSealedLink(v.T, v.random, v.sealed)
	v.viewer = v.room.Join(v.now, PeerConfig{Output: v.link})
}

// play returns how many of the stream's packets the viewer decrypted. It asks for some again all the while.
func (v *viewedStream) play(d time.Duration) int {
	before := v.link.received[v.ssrc]
	for end := v.now + d; v.now < end; v.now += TickInterval {
		v.publish(v.now, v.publisher)
		v.viewer.ReceiveRTCP(v.now, wire.AppendNACK(nil, 1, v.ssrc, []uint16{v.seq - uint16(v.random.IntN(2000))}))
		v.room.Tick(v.now)
	}
	return v.link.received[v.ssrc] - before
}

func (v *viewedStream) view(size track.Size) { v.viewer.View(v.now, v.publisher, v.id, size) }

const hastyCycle = 1 << 16 / hastyPerTick * TickInterval

func TestTurningATrackOffAndOnNeverRepeatsANonceAndStaysDecryptable(t *testing.T) {
	for seed, published := range plainTracks(videoSSRC) {
		v := newViewedStream(t, published, uint64(seed))
		gaps := []time.Duration{0, TickInterval, 50 * ms, 300 * ms, 2 * time.Second, hastyCycle / 2, hastyCycle, 3 * hastyCycle / 2}
		for range 40 {
			for range v.random.IntN(10) { // so quickly that the same keyframe is still fresh
				v.view(track.Large)
				v.play(time.Duration(v.random.IntN(3)) * TickInterval)
				v.viewer.Withdraw(v.now, v.ssrc)
				v.view(track.Off)
			}
			if v.view(track.Small); v.play(400*ms) < 500 || v.link.desynced {
				t.Fatalf("the %s does not flow again", v.id)
			}
			v.view(track.Off)
			gap := gaps[v.random.IntN(len(gaps))]
			withheld := int(gap/TickInterval) * hastyPerTick
			most := withheld/keepInStep + 1
			if v.id != track.Microphone {
				most += withheld / refreshAfter // a keyframe is one packet here
			}
			if got := v.play(gap); got > most {
				t.Fatalf("%d packets of the %s came in %v while it was off", got, v.id, gap)
			}
		}
		if v.link.resends < 1000 {
			t.Errorf("only %d packets of the %s were resent", v.link.resends, v.id)
		}
	}
}

func TestAWithdrawnTrackReturnsOnItsConnectionIfSRTPCanFollow(t *testing.T) {
	for seed, published := range plainTracks(videoSSRC) {
		v := newViewedStream(t, published, uint64(seed))
		for _, cycles := range []float64{0.1, 1.2, 0.7, 2.3, 0.4, 1.55, 0.95} {
			v.view(track.Large)
			v.play(400 * ms)
			v.viewer.Withdraw(v.now, v.ssrc)
			if got := v.play(time.Duration(cycles * float64(hastyCycle))); got > 0 {
				t.Fatalf("%d packets of the %s came while it was withdrawn", got, v.id)
			}
			v.view(track.Large)
			got, follows := v.play(400*ms), cycles-float64(int(cycles)) < 0.5
			if (got > 500) != follows || v.link.desynced == follows {
				t.Fatalf("the %s after %v cycles: %d packets, desynced %v", v.id, cycles, got, v.link.desynced)
			}
			if !follows {
				v.viewer.Leave()
				v.connect()
			}
		}
	}
}

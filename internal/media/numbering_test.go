package media

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

// nextEpoch moves both connections, with their keys, to a new room.
func (v *viewedStream) nextEpoch() {
	publisher, viewer := v.publisher.config, v.viewer.config
	publisher.Numbering, viewer.Numbering = v.publisher.Numbering(), v.viewer.Numbering()
	v.room.Close()
	v.now += time.Second
	v.room = v.room.core.NewRoom(DefaultBudget)
	v.publisher, v.viewer = v.room.Join(v.now, publisher), v.room.Join(v.now, viewer)
}

// The link fails the test on a nonce that comes twice, and on a packet that does not decrypt.
func TestAConnectionServesManyEpochsAndNeverRepeatsANonce(t *testing.T) {
	for seed, published := range plainTracks(videoSSRC) {
		v := newViewedStream(t, published, uint64(seed))
		for epoch := range 60 {
			if epoch%7 == 3 {
				v.nextEpoch() // in which nothing is sent or viewed
				continue
			}
			if v.view(track.Large); v.play(time.Second) < 2000 || v.link.desynced {
				t.Fatalf("the %s does not flow in epoch %d", v.id, epoch)
			}
			transport := v.viewer.down.path.NextNumber()
			if v.nextEpoch(); v.viewer.down.path.NextNumber() != transport {
				t.Fatal("the transport-wide numbers start again")
			}
			v.seq += uint16(v.random.IntN(3000) - 80) // it went on sending into a cut, or repeats its last packets
		}
		if v.link.resends < 1000 {
			t.Errorf("only %d packets of the %s were resent", v.link.resends, v.id)
		}
	}
}

// announcements is an Output that notes when each came, and of what.
type announcements struct {
	recorder
	epochs []uint64
}

func (a *announcements) SendRTCP(packet []byte) {
	if epoch, ok := wire.AnnouncedEpoch(packet); ok {
		a.epochs = append(a.epochs, epoch)
	}
}

func TestAnEpochIsAnnouncedAtOnceAndForSomeSeconds(t *testing.T) {
	const epoch = 1_700_000_000_123 // as after a restore
	room, now := NewCore(1).NewRoom(DefaultBudget), time.Minute
	var told, untold announcements
	room.Join(now, PeerConfig{Tracks: plainTracks(videoSSRC), Output: &told, Epoch: epoch})
	room.Join(now, PeerConfig{Output: &untold})
	if room.Tick(now); len(told.epochs) != 1 || told.epochs[0] != epoch%wire.EpochCycle {
		t.Fatalf("the first tick announced %v", told.epochs)
	}
	for end := now + 3*announceFor; now < end; now += TickInterval {
		room.Tick(now)
	}
	if want := int(announceFor / announceEvery); len(told.epochs) < want || len(told.epochs) > want+2 || len(untold.epochs) > 0 {
		t.Errorf("%d announcements, want about %d, and %d to a peer that did not ask", len(told.epochs), want, len(untold.epochs))
	}
}

// A busy shard reads a client's sound before it first ticks the room.
func TestAnEpochIsAnnouncedAtOnceToAPeerWhoseSoundCameFirst(t *testing.T) {
	room, now := NewCore(1).NewRoom(DefaultBudget), time.Minute
	var told announcements
	peer := room.Join(now, PeerConfig{Tracks: plainTracks(videoSSRC), Output: &told, Epoch: 2})
	peer.ReceiveRTP(now, append(wire.AppendRTPHeader(nil, wire.RTP{PayloadType: codec.Opus.PayloadType, Seq: 1000, SSRC: videoSSRC}), 1, 2, 3))
	if room.Tick(now + TickInterval); len(told.epochs) == 0 {
		t.Fatal("the first tick announced nothing")
	}
	for end := now + time.Second; now < end; now += TickInterval {
		room.Tick(now + TickInterval)
	}
	if most := int(time.Second / announceEvery / 2); len(told.epochs) > most {
		t.Errorf("%d announcements, though its sound shows that it knows", len(told.epochs))
	}
}

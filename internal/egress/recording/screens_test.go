package recording

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestAScreenThatAloneIsLostUntilItsEndIsListedAsLost(t *testing.T) {
	for want, lacks := range map[string][]int64{"": {9000, 9900}, "loss 30.0-60.0": {9000, 9900, 30_000, 30_900, 31_000}} {
		a := newArchive(t)
		s := newScript(t, a, 0, sending("ann", track.Microphone, track.Screen))
		for _, ms := range []int64{20, 10_000} { // the second is slow to come
			s.send("ann", track.Screen, track.VP8, ms, 1, ms > 20, []frame{{key: true, data: keyframe}})
		}
		for _, ms := range lacks {
			s.steps = append(s.steps, step{ms, func() { s.lackScreen(at(ms), "ann") }})
		}
		s.sound("ann", 20, 60_000, false)
		s.finish(60_000)
		wantGaps(t, recordings(a)[0].Tracks[1], want)
	}
}

// videoDropper is an uplink that, while it drops, passes all but video. SRTP leaves the payload type in the clear.
type videoDropper struct {
	network
	drops bool
}

type droppingPath struct {
	client.Path
	uplink *videoDropper
}

func (n *videoDropper) Open(relay netip.AddrPort, flow *client.Flow) (client.Path, error) {
	path, err := n.network.Open(relay, flow)
	return droppingPath{path, n}, err
}

func (p droppingPath) Send(datagram []byte) {
	kind := datagram[1] & 0x7f
	if !p.uplink.drops || datagram[0]>>6 != 2 || kind != codec.VP8.PayloadType && kind != codec.VP8.RTXPayloadType {
		p.Path.Send(datagram)
	}
}

// Each has one slide that arrives. Ann's next is dropped, and Bob has no other.
func TestAScreenThatItsUplinkDropsIsListedAsLost(t *testing.T) {
	place := t.TempDir()
	a, cluster := must(archive.Open(place)), harnesstest.Start(t, 1, "--shards=1", "--archive="+place)
	defer must(cluster.StartRecorder()).Stop()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	node := cluster.Nodes[0].API()
	check(t, api.Retry(ctx, func() error {
		_, err := node.PutRoom(ctx, roomID, api.RoomChange{Members: []api.Member{{ID: "ann"}, {ID: "bob"}}, Record: new(true)})
		return err
	}))
	screenOf := func(member string) Track {
		for _, r := range recordings(a) {
			if i := slices.IndexFunc(r.Tracks, func(t Track) bool { return t.Member == member && t.Source == track.Screen }); i >= 0 {
				return r.Tracks[i]
			}
		}
		return Track{}
	}
	var stands atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	for _, member := range []string{"ann", "bob"} {
		uplink := &videoDropper{network: network{lacksScreen: func(string) {}}}
		publisher := must(client.New(client.Config{
			URLs: cluster.URLs(), Token: must(node.Token(ctx, roomID, member, 0)).Token, Publish: []client.Source{client.Microphone, client.Screen},
			OnLesson: func(client.LessonState) {},
		}, uplink))
		publisher.SetTrackState(client.TrackState{Screen: true})
		running.Go(func() {
			defer context.AfterFunc(ctx, publisher.Leave)()
			for n := uint32(0); publisher.Status() != client.Closed; n++ {
				_ = publisher.WriteAudio(n*960, 30, silences[0])
				if n%25 == 0 && !uplink.drops {
					if uplink.drops = stands.Load(); !uplink.drops || member == "ann" {
						_ = publisher.WriteStream(client.Stream{Track: client.Screen}, n*1800, keyframe)
					}
				}
				uplink.poll(publisher)
			}
		})
	}
	await(t, "the slides", func() bool { return len(screenOf("ann").Segments) > 0 && len(screenOf("bob").Segments) > 0 })
	stands.Store(true)
	isLost := func(member string) bool {
		screen := screenOf(member)
		return slices.ContainsFunc(screen.Gaps, func(g Gap) bool {
			return g.Cause == Loss && g.From >= screen.Segments[len(screen.Segments)-1].Until && g.Until-g.From > 3000
		})
	}
	await(t, "Ann's screen to be listed as lost", func() bool { return isLost("ann") })
	if isLost("bob") {
		t.Error("a still screen has the gaps", screenOf("bob").Gaps)
	}
}

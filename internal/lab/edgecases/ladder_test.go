package edgecases

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/sim"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/track"
)

var seeds = flag.Int("seeds", 24, "how many random lessons to play")

// director changes the views in one simulated lesson. It learns the cameras' SSRCs from their packets.
type director struct {
	peers   map[int]*media.Peer
	cameras map[*media.Peer][]uint32 // the large encoding's first
}

func newDirector() *director {
	return &director{peers: map[int]*media.Peer{}, cameras: map[*media.Peer][]uint32{}}
}

func (d *director) learn(p sim.Packet) {
	if h, ok := wire.ParseRTP(p.Data); ok && p.Up && !p.RTCP && h.PayloadType == codec.VP8.PayloadType {
		if d.peers[p.Person] = p.Peer; !slices.Contains(d.cameras[p.Peer], h.SSRC) {
			d.cameras[p.Peer] = append(d.cameras[p.Peer], h.SSRC)
			slices.Sort(d.cameras[p.Peer])
		}
	}
}

// cameraOf returns whose video a packet is.
func (d *director) cameraOf(p sim.Packet) (person int, ok bool) {
	h, _ := wire.ParseRTP(p.Data)
	for person, peer := range d.peers {
		if !p.RTCP && slices.Contains(d.cameras[peer], h.SSRC) {
			return person, true
		}
	}
	return 0, false
}

// view has the sender of a packet view someone's camera. It must not be called for a packet that the relay sends.
func (d *director) view(p sim.Packet, person int, size track.Size) {
	from := d.peers[person]
	if ssrcs := d.cameras[from]; len(ssrcs) == 2 {
		views := track.Track{Encodings: []track.Encoding{{SSRC: ssrcs[0]}, {SSRC: ssrcs[1]}}}.Views(size)
		views[0].Adaptive, views[1].Adaptive = size != track.Off, size != track.Off
		p.Peer.ViewEncodings(p.Now, from, views)
	}
}

// randomLesson has links, budgets, members and connections that change, and everything sound for its last seconds.
func randomLesson(random *rand.Rand, seed int, removedAt time.Duration) string {
	file := fmt.Sprintf(`
seed: %d
duration: 24s
warmup: 1s
media: {client: sdk, adapts: true, video: 900kbps, small_video: 100kbps, first_seq: %d}
links: {one: {down: 9Mbps}, other: {down: 9Mbps}}
rooms: [{name: class, people: [{count: 2, link: one}, {count: 2, link: other}]}]
events:
  - {at: %dms, second_connection: class, share: 0.25}
  - {at: %dms, remove_member: class, share: 0.25}
`, seed, 1<<16-1-random.IntN(2000), random.IntN(8000), removedAt.Milliseconds())
	for at := 0; at < 16_000; at += 4000 {
		for _, link := range []string{"one", "other"} {
			file += fmt.Sprintf("  - {at: %dms, set_link: %s, for: 3s, to: {down: %dkbps, loss: %.2f, burst: 30ms, delay: %dms}}\n",
				at+random.IntN(1000), link, 300+random.IntN(3000), 0.2*random.Float64(), 10+random.IntN(80))
		}
		file += fmt.Sprintf("  - {at: %dms, set_budget: class, to: {ratio: %.2f, burst_bytes: %d, max_age: %dms}}\n",
			at+random.IntN(4000), 0.02+0.5*random.Float64(), random.IntN(200_000), 150+random.IntN(600))
	}
	return file
}

func TestThePromisesHoldAcrossRandomSwitchesAndEveryPictureIsBackInTime(t *testing.T) {
	const calmFrom, resumeWithin = 20 * time.Second, 3 * time.Second
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, d := rand.New(rand.NewPCG(uint64(seed), 0)), newDirector()
			var room *media.Room
			removedAt := time.Duration(10_000+random.IntN(7000)) * ms
			served := map[int]bool{}    // who is sent anything, or has video forwarded, after that
			moving := map[[2]int]bool{} // by viewer and publisher, at the end
			result := simulate(t, randomLesson(random, seed, removedAt), sim.Options{OnRoom: func(r *media.Room) { room = r }, Tap: func(p sim.Packet) bool {
				switch d.learn(p); {
				case !p.Up && p.At > removedAt+media.TickInterval:
					served[p.Person] = true
					if from, ok := d.cameraOf(p); ok {
						if served[from] = true; p.At > calmFrom+resumeWithin {
							moving[[2]int{p.Person, from}] = true
						}
					}
				case !p.Up:
				case p.At > calmFrom:
					room.LimitVideo(media.AllVideo)
					d.view(p, random.IntN(4), track.Covered)
				case random.IntN(80) == 0:
					d.view(p, random.IntN(4), []track.Size{track.Off, track.Small, track.Large, track.Covered, track.Covered}[random.IntN(5)])
				case random.IntN(1000) == 0:
					room.LimitVideo(media.VideoLimit(max(0, random.IntN(9)-4)))
				}
				return true
			}})
			r, counts := result.Report, result.Counters["class"]
			if r.Verdict != report.Pass || len(served) != 3 || counts[counter.StreamsLowered] == 0 || len(moving) != 3*2 {
				_ = result.PrintCounters(t.Output())
				_ = r.Print(t.Output())
				t.Errorf("served after the removal: %v; moving at the end: %v", served, moving)
			}
		})
	}
}

func TestAWeakViewerGoesOnMovingWhenWatchersJoin(t *testing.T) {
	play(t, `
duration: 20s
media: {adapts: true}
links: {weak: {down: 1.2Mbps}}
rooms:
  - {name: plain, people: [{link: clean}, {link: weak}, {count: 2, link: clean, camera: false, start: 8s}]}
  - {name: tie, media: {client: sdk, small_video: 100kbps}, people: [{link: clean}, {link: weak}, {link: clean, camera: false, start: 8s}]}
  - {name: outvoted, media: {client: sdk, small_video: 100kbps}, people: [{link: clean}, {link: weak}, {count: 2, link: clean, camera: false, start: 8s}]}
expect:
  total.late_frames_worst: {max: 0.03}
  tie.shown_low: {max: 0.01}
  outvoted.shown_low: {min: 0.05}
  outvoted.video_kbps: {min: 1100}
`, nil)
}

// The dip takes a third of the time, and a sixth of the large pictures are the weak viewer's.
func TestADipMakesAPictureSmallAndItIsSharpAgainSoonAfterAtAnyDistance(t *testing.T) {
	for _, delay := range []string{"10ms", "100ms"} {
		play(t, `
duration: 45s
media: {client: sdk, adapts: true, small_video: 100kbps}
links: {dips: {down: 6Mbps, delay: `+delay+`}}
rooms: [{name: class, people: [{link: clean}, {link: dips, tiles: speaker}, {count: 2, link: clean, tiles: speaker}]}]
events: [{at: 3s, set_link: dips, for: 15s, to: {down: 900kbps}}]
expect:
  class.late_frames_worst: {max: 0.02}
  class.shown_low: {min: 0.04, max: 0.095}
`, nil)
	}
}

func TestAViewerWhoseTokensCannotRepairTheLargeEncodingGetsTheSmallOne(t *testing.T) {
	// With a worker it has both, and shows the small one only in the large one's stalls.
	for noWorker, expect := range map[string]string{
		"true":  "{lessons.shown_low: {min: 0.2}, lessons.late_frames: {max: 0.2}}",
		"false": "{lessons.shown_low: {min: 0.05, max: 0.3}, lessons.late_frames: {max: 0.04}}",
	} {
		play(t, `
duration: 60s
budget: {ratio: 0.03}
media: {client: sdk, adapts: true, no_worker: `+noWorker+`}
links: {lossy: {down: 6Mbps, loss: 0.07, burst: 30ms, delay: 20ms, lossy_publish: false}}
rooms: [{name: lessons, count: 3, people: [{link: clean}, {link: lossy, camera: false}]}]
expect: `+expect, nil)
	}
}

func TestOnlyTheEncodingsThatSomebodyShowsAreUploaded(t *testing.T) {
	var lock sync.Mutex
	uploaded := map[int]int{} // bytes of video, by person
	play(t, `
duration: 10s
warmup: 7s
media: {client: sdk, adapts: true, small_video: 100kbps}
rooms:
  - {name: class, people: [{count: 3, link: clean, tiles: speaker}]}
  - {name: alone, people: [{link: clean}, {link: clean, camera: false, start: 9900ms}]}
`, func(p sim.Packet) bool {
		if _, payload, _, ok := video(p.Data); ok && p.Up && !p.RTCP && p.At >= 0 && p.At < 8*time.Second {
			lock.Lock()
			defer lock.Unlock()
			uploaded[p.Person] += len(payload)
		}
		return true
	})
	for person, kbps := range []int{1400, 100, 100, 0} {
		if got := uploaded[person] / 1000; got < kbps*9/10 || got > kbps*11/10 {
			t.Errorf("person %d uploads %d kbit/s, want %d", person, got, kbps)
		}
	}
}

func TestACoverSavesFreezesAndKeyframes(t *testing.T) {
	lesson := func(size track.Size) report.Calls {
		d := newDirector()
		return simulate(t, `
duration: 150s
media: {client: sdk, adapts: true, small_video: 100kbps}
rooms: [{name: pair, people: [{count: 2, link: mobile15}]}]
`, sim.Options{Tap: func(p sim.Packet) bool {
			if d.learn(p); p.Up && p.At < 0 {
				d.view(p, 1-p.Person, size)
			}
			return true
		}}).Report.Total
	}
	bare, covered := lesson(track.Large), lesson(track.Covered)
	if covered.LateFrames > bare.LateFrames/2 || covered.KeyframesMadePerMin > bare.KeyframesMadePerMin/2 {
		t.Errorf("without a cover: %+v\nwith one: %+v", bare, covered)
	}
}

func TestSmallEncodingsDoNotTakeAThinLinkFromAudiosRepair(t *testing.T) {
	play(t, `
duration: 50s
media: {client: sdk, adapts: true, audio: 32kbps, small_video: 100kbps}
links: {thin: {down: 1.2Mbps, loss: 0.12, burst: 40ms, delay: 30ms, jitter: 10ms, lossy_publish: false}}
rooms: [{name: class, count: 3, people: [{count: 4, link: thin, tiles: speaker}]}]
expect: {class.late_audio: {max: 0.025}}
`, nil)
}

func TestOnALinkThatIsTooSmallTheTutorsVideoLeavesFirst(t *testing.T) {
	total := simulate(t, `
duration: 25s
media: {adapts: true}
links: {thin: {down: 3Mbps, loss: 0.15, burst: 40ms, delay: 35ms, lossy_publish: false}}
rooms: [{name: class, count: 12, people: [{link: clean}, {count: 3, link: thin}]}]
`, sim.Options{}).Report.Total
	if total.LateTutorFrames > 1.1*total.LateFrames { // A quarter of all frames go to the tutor, and those are never late.
		t.Errorf("%v of the tutor's frames are late, and %v of all", total.LateTutorFrames, total.LateFrames)
	}
}

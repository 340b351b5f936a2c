package school

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/url"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/apart"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/lab/timed"
)

const (
	students = 30
	// linkBps is a third of what their lessons would send.
	linkBps = 16_000_000

	settleTime, measuredTime = 12 * time.Second, 15 * time.Second
	lateAfter                = 400 * time.Millisecond

	framesPerSecond, audioPerSecond = 25, 50
	missed                          = "missed: "
	// staleAfter is how late a sender may be before it skips frames.
	staleAfter = 80 * time.Millisecond
)

func TestMain(m *testing.M) { harnesstest.Main(m) }

// link is the school's, in the direction that is full.
type link struct {
	up     bool
	buffer time.Duration
	// The most that it may drop, and the least of the sound that must be in time.
	mostDropped, leastTimely float64
}

// TCP hides loss from the relay and repeats what a full queue drops, so a crowd on it could keep a link swamped.
func TestThirtyStudentsOnTURNDoNotSwampAFullLink(t *testing.T) {
	timed.Test(t)
	for name, full := range map[string]link{
		"down":    {buffer: 100 * time.Millisecond, mostDropped: 0.02, leastTimely: 0.98},
		"up":      {up: true, buffer: 100 * time.Millisecond, mostDropped: 0.05, leastTimely: 0.95},
		"shallow": {buffer: 15 * time.Millisecond, mostDropped: 0.2, leastTimely: 0.95},
	} {
		t.Run(name, func(t *testing.T) {
			if apart.Role() == "" {
				if runtime.NumCPU() >= 4 { // each link's people and relay take most of a core
					t.Parallel()
				}
				output := apart.InOwnNetwork(t)
				t.Log(output)
				if !strings.Contains(output, missed+"[]") {
					timed.Missed(t, "the link was out of bounds")
				}
			} else {
				fill(t, full)
			}
		})
	}
}

func fill(t *testing.T, full link) {
	run(t, "ip link set lo up mtu 1500 gso_max_segs 1")
	node := harnesstest.Start(t, 1, "--shards=1").Nodes[0]
	address, _ := url.Parse(node.URL)
	// The students alone have their media on this port. All else passes the queue by. The queue is on the way in,
	// as a router's is: on the way out, the kernel would tell TCP of each drop at once.
	run(t, "ip link add school up type ifb")
	run(t, "tc qdisc add dev school root handle 1: htb default 1")
	run(t, fmt.Sprintf("tc class add dev school parent 1: classid 1:1 htb rate %d quantum 1514", linkBps))
	run(t, fmt.Sprintf("tc qdisc add dev school parent 1:1 handle 2: bfifo limit %.0f", linkBps/8*full.buffer.Seconds()))
	run(t, "tc qdisc add dev lo ingress")
	port := map[bool]string{false: "sport ", true: "dport "}[full.up] + address.Port()
	run(t, "tc filter add dev lo ingress protocol ip u32 match ip "+port+" 0xffff action mirred egress redirect dev school")

	lessons := make([]*lesson, students)
	for i := range lessons {
		lessons[i] = startLesson(t, node, fmt.Sprint("room", i), full.up)
	}
	time.Sleep(settleTime)
	began := time.Now()
	for _, l := range lessons {
		l.frames.Store(0)
	}
	samples := sampleQueue(t)
	t.Logf("%s%q", missed, full.judge(t, lessons, samples, time.Since(began).Seconds()))
}

func (full link) judge(t *testing.T, lessons []*lesson, samples []sample, elapsed float64) (faults []string) {
	var sum queue
	var seconds, timely, frames, seeing float64
	var waits []time.Duration
	for _, s := range samples {
		sum.Bytes, sum.Packets, sum.Drops = sum.Bytes+s.Bytes, sum.Packets+s.Packets, sum.Drops+s.Drops
		seconds += (s.to - s.from).Seconds()
		waits = append(waits, time.Duration(s.Backlog)*8*time.Second/linkBps)
	}
	for _, l := range lessons {
		for _, s := range samples {
			timely += float64(l.heard(s.span)) / (students * audioPerSecond * seconds)
		}
		frames += float64(l.frames.Load()) / (students * framesPerSecond * elapsed)
		if l.frames.Load() > 0 {
			seeing++
		}
	}
	slices.Sort(waits)
	dropped := float64(sum.Drops) / float64(sum.Drops+sum.Packets)
	used := float64(sum.Bytes) * 8 / seconds / linkBps
	t.Logf("%.0f%% of the link is used, it drops %.2f%%, and its median queue is %v. %.1f%% of the sound is in time, %.0f%% of the frames come, and %v students see some",
		100*used, 100*dropped, waits[len(waits)/2], 100*timely, 100*frames, seeing)
	if dropped > full.mostDropped || waits[len(waits)/2] > full.buffer/2 {
		faults = append(faults, "the link is swamped")
	}
	if timely < full.leastTimely {
		faults = append(faults, "the sound is late")
	}
	if used < 0.5 {
		faults = append(faults, "the link is not used")
	}
	return faults
}

func run(t *testing.T, line string) []byte {
	words := strings.Fields(line)
	output, err := exec.Command(words[0], words[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", line, err, output)
	}
	return output
}

type queue struct{ Bytes, Packets, Drops, Backlog int64 }

func readQueue(t *testing.T) queue {
	var all []queue
	if err := json.Unmarshal(run(t, "tc -s -j qdisc show dev school parent 1:1"), &all); err != nil || len(all) != 1 {
		t.Fatal("tc shows no queue:", err)
	}
	return all[0]
}

// span is in the time of client.Now.
type span struct{ from, to time.Duration }

// sample is what the queue counted in a span, and its backlog at the end.
type sample struct {
	span
	queue
}

// sampleQueue returns once the last sample's sound has had time to come.
func sampleQueue(t *testing.T) (samples []sample) {
	before, began := readQueue(t), client.Now()
	for last := began; last-began < measuredTime; {
		time.Sleep(50 * time.Millisecond)
		after, now := readQueue(t), client.Now()
		samples = append(samples, sample{span{last, now}, queue{after.Bytes - before.Bytes, after.Packets - before.Packets, after.Drops - before.Drops, after.Backlog}})
		before, last = after, now
	}
	time.Sleep(lateAfter)
	return samples
}

// lesson is a tutor on an ample link and a student on TURN. One watches the other, whose camera follows the relay's limit.
type lesson struct {
	bitrate     atomic.Int64
	keyframeDue atomic.Bool
	frames      atomic.Int64

	mu     sync.Mutex
	timely []time.Duration // when each packet of sound that came in time was spoken
}

// heard counts the packets of sound that were spoken in a span, and came in time.
func (l *lesson) heard(spoken span) (packets int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, at := range l.timely {
		if spoken.from <= at && at < spoken.to {
			packets++
		}
	}
	return packets
}

func startLesson(t *testing.T, node *harness.Node, room string, up bool) *lesson {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must := func(call func() error) {
		if err := api.Retry(ctx, call); err != nil {
			t.Fatal(err)
		}
	}
	must(func() error {
		_, err := node.API().PutRoom(ctx, room, api.RoomChange{Members: []api.Member{{ID: "tutor", Role: "tutor"}, {ID: "student"}}})
		return err
	})
	join := func(member string, config client.Config) (joined *client.Client) {
		must(func() error {
			token, err := node.API().Token(ctx, room, member, 0)
			if config.URLs, config.Token = token.URLs, token.Token; err == nil {
				joined, err = client.Join(ctx, config)
			}
			return err
		})
		t.Cleanup(joined.Close)
		return joined
	}
	l := &lesson{}
	l.bitrate.Store(client.DefaultVideoBitrate)
	l.keyframeDue.Store(true)
	from, to := "tutor", "student"
	if up {
		from, to = to, from
	}
	publisher := join(from, client.Config{
		ForceTURN: up, Audio: true, Video: true, OnBitrate: func(bps int) { l.bitrate.Store(int64(bps)) }, OnKeyframeNeeded: func() { l.keyframeDue.Store(true) },
	})
	join(to, client.Config{ForceTURN: !up, OnPacket: l.take})
	var publishing sync.WaitGroup
	publishing.Go(func() { l.publish(t.Context(), publisher) })
	t.Cleanup(publishing.Wait)
	return l
}

func (l *lesson) publish(ctx context.Context, publisher *client.Client) {
	const voiceBytes, keyframeTimes = 160, 4
	const period = time.Second / audioPerSecond
	spoken := client.Now()
	for n := uint32(0); ctx.Err() == nil; n++ {
		// A sender that runs late keeps all of its sound, which ages meanwhile, and skips frames.
		spoken += period
		time.Sleep(spoken - client.Now())
		voice := binary.BigEndian.AppendUint64([]byte{0xf8}, uint64(spoken))
		_ = publisher.WriteAudio(n*48_000/audioPerSecond, 30, append(voice, make([]byte, voiceBytes-len(voice))...))
		if n%(audioPerSecond/framesPerSecond) != 0 || client.Now()-spoken > staleAfter {
			continue
		}
		size, header := int(l.bitrate.Load())/8/framesPerSecond, []byte{0x11}
		if l.keyframeDue.Swap(false) {
			size, header = size*keyframeTimes, []byte{0x10, 0x20, 0, 0x9d, 0x01, 0x2a}
		}
		publisher.WriteVideo(n*90_000/audioPerSecond, append(header, make([]byte, size)...))
	}
}

func (l *lesson) take(p *client.Packet) {
	if p.Video {
		if p.Marker {
			l.frames.Add(1)
		}
	} else if spoken := time.Duration(binary.BigEndian.Uint64(p.Payload[1:])); p.Arrival-spoken <= lateAfter {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.timely = append(l.timely, spoken)
	}
}

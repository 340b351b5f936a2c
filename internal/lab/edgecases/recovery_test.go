package edgecases

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

var (
	dipSeeds = flag.Int("dips", 24, "how many stories of a dip to draw")
	firstDip = flag.Int("first-dip", 0, "the seed of the first")
)

const (
	// In a story the link is back at linkBackS, and is watched for watchedS more. Rates are of spanS, which holds one page of slides.
	linkBackS, watchedS, spanS = 20, 60, 10
	// The manual's bounds. The second is for repeated failures, and outlasts the margins of a link that has moved.
	soonS, mostRecoveryS = 8, 32
)

// story is a scenario with no duration or events, what its people do, and what its link does.
type story struct {
	cast        string
	seats       int // in each lesson
	deeds, dips []string
}

// flow is the video that a person gets from one seat of the lesson, over all encodings, or the limit that the person is told.
type flow struct{ person, from int }

const fromRelay = -1

// bySecond is a flow's kbit/s since the link was back.
type bySecond [watchedS]float64

func (s *bySecond) from(second int) (mean float64) {
	for _, kbps := range s[second : second+spanS] {
		mean += kbps / spanS
	}
	return mean
}

// flows plays the story, with or without its dips.
func (s story) flows(t *testing.T, dips []string) map[flow]*bySecond {
	const usualKbps = 1500 // A higher limit changes nothing.
	// The deeds come first, since an event's place decides whom it picks.
	file := fmt.Sprintf("%s\nduration: %ds\nwarmup: 12s\nevents: [%s]", s.cast, linkBackS+watchedS, strings.Join(slices.Concat(s.deeds, dips), ", "))
	var lock sync.Mutex
	flows, seatOf := map[flow]*bySecond{}, map[uint32]int{} // Like lessons use the same SSRCs.
	of := func(f flow) *bySecond {
		flows[f] = cmp.Or(flows[f], &bySecond{})
		return flows[f]
	}
	simulate(t, file, sim.Options{Tap: func(p sim.Packet) bool {
		second := int(p.At/time.Second) - linkBackS
		if second >= watchedS {
			return true
		}
		lock.Lock()
		defer lock.Unlock()
		h, _ := wire.ParseRTP(p.Data)
		_, payload, resent, isVideo := video(p.Data)
		if isVideo = isVideo && !resent && !p.RTCP; isVideo && p.Up {
			seatOf[h.SSRC] = p.Person % s.seats
		}
		if p.Up || second < 0 {
			return true
		}
		if isVideo {
			of(flow{p.Person, seatOf[h.SSRC]})[second] += float64(len(payload)) * 8 / 1000
		}
		for _, limit := range sentTo(p.Person, wire.KindREMB, p) {
			for later := second; later < watchedS; later++ {
				of(flow{p.Person, fromRelay})[later] = min(float64(limit.REMB())/1000, usualKbps)
			}
		}
		return true
	}})
	return flows
}

// recovery is the seconds until every flow has 90% of the least that it has with no dip, and keeps that.
func (s story) recovery(t *testing.T) (seconds int) {
	usual, dipped := s.flows(t, nil), s.flows(t, s.dips)
	if len(usual) == 0 && len(s.deeds) == 0 {
		t.Fatal("nothing flows")
	}
	var slowest string
	for f, rates := range usual {
		least := rates.from(0)
		for second := range watchedS - spanS + 1 {
			least = min(least, rates.from(second))
		}
		got := cmp.Or(dipped[f], &bySecond{})
		for second := seconds; second <= watchedS-spanS; second++ {
			if got.from(second) < 0.9*least {
				seconds, slowest = second+1, fmt.Sprintf("%+v has %.0f kbit/s, for %.0f with no dip", f, *got, least)
			}
		}
	}
	t.Logf("back after %d s: %s\n%s\n%v %v", seconds, slowest, s.cast, s.deeds, s.dips)
	return seconds
}

func dipOf(link, to string, endS, forS int) string {
	return fmt.Sprintf("{at: %ds, set_link: %s, to: {%s}, for: %ds}", endS-forS, link, to, forS)
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawStory has pairs or classes, each with one student on the link that dips, which is that student's own or a school's.
func drawStory(seed int) story {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	link, via, lessons := "home", "", 1
	if random.IntN(2) == 0 {
		link, via, lessons = "school", ", via: school", oneOf(random, 2, 4, 8)
	}
	seats := oneOf(random, 2, 2, 3, 4)
	classmates := map[int]string{3: ", {link: wide}", 4: ", {link: wide, count: 2, tiles: speaker}"}[seats]
	if seats > 2 {
		lessons = min(lessons, 4)
	}
	s := story{seats: seats, cast: fmt.Sprintf(`seed: %d
media: {%s}
links: {wide: {down: 100Mbps, up: 100Mbps}, home: {down: 100Mbps, up: 100Mbps, buffer: 500000, %s}}
shared: {school: {down: 100Mbps, up: 100Mbps, buffer: 500000}}
rooms: [{name: lessons, count: %d, join_over: 2s, people: [{link: wide, screen: %t}, {link: home%s, camera: %t}%s]}]`,
		seed, oneOf(random, "client: sdk, adapts: true", "client: sdk, adapts: true, least_keyframe: 16000, encoder_lags: true", "adapts: true", "adapts: false"),
		oneOf(random, "loss: 0", "loss: 0", "loss: 0.02, burst: 15ms, jitter: 3ms", "loss: 0.08, burst: 25ms, jitter: 5ms"),
		lessons, random.IntN(3) == 0, via, random.IntN(4) > 0, classmates)}
	forS := 2 + random.IntN(9)
	kbps := lessons * oneOf(random, 200, 400, 800)
	// What is queued leaves at the dip's rate, so a deeper buffer would prolong the dip.
	to := fmt.Sprintf(oneOf(random, "down: %dkbps", "up: %dkbps", "down: %[1]dkbps, up: %[1]dkbps")+", buffer: %d", kbps, kbps*oneOf(random, 100, 300, 1000)/8)
	if s.dips = []string{dipOf(link, to, linkBackS, forS)}; random.IntN(4) == 0 {
		s.dips = append(s.dips, dipOf(link, to, linkBackS-forS-4, 3))
	}
	if deed := oneOf(random, "", "mute: lessons, share: 0.6", "mute: lessons, share: 0.6, for: 6s", "remove_member: lessons, share: 0.3"); deed != "" {
		s.deeds = []string{fmt.Sprintf("{at: %ds, %s}", linkBackS-1-random.IntN(forS), deed)}
	}
	return s
}

func TestEveryVideoIsBackAfterADrawnDip(t *testing.T) {
	t.Parallel()
	for seed := *firstDip; seed < *firstDip+*dipSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if seconds := drawStory(seed).recovery(t); seconds > mostRecoveryS {
				t.Errorf("a flow took %d s to be back", seconds)
			}
		})
	}
}

func TestEveryVideoIsBackAfterADip(t *testing.T) {
	t.Parallel()
	const links = `
links: {wide: &wide {down: 100Mbps, up: 100Mbps, buffer: 500000}, home: *wide, radio: {<<: *wide, loss: 0.08, burst: 0ms}}
shared: {school: *wide}
`
	for name, s := range map[string]story{
		"students mute behind a school's uplink": {seats: 2, cast: "media: {adapts: true}" + links + `rooms:
  - {name: quiet, count: 5, people: [{link: wide}, {link: wide, via: school}]}
  - {name: talk, count: 3, join_over: 2s, people: [{link: wide}, {link: wide, via: school}]}`,
			deeds: []string{"{at: 14s, mute: quiet}"}, dips: []string{dipOf("school", "up: 1500kbps, buffer: 60000", linkBackS, 10)}},
		"a school's pictures pause": {seats: 2, cast: links + "rooms: [{name: pairs, count: 8, people: [{link: wide}, {link: wide, via: school, camera: false}]}]",
			dips: []string{dipOf("school", "down: 4Mbps, buffer: 60000", linkBackS, 10)}},
		"a classmate's camera is beside slides": {seats: 3, cast: browsers + links + "rooms: [{name: class, people: [{link: wide, screen: true}, {link: wide}, {link: home, camera: false}]}]",
			dips: []string{dipOf("home", "down: 800kbps, buffer: 20000", linkBackS, 5)}},
		"slides go to a lossy link": {seats: 3, cast: "media: {adapts: true}" + links + "rooms: [{name: class, people: [{link: wide, screen: true, camera: false}, {link: wide, camera: false}, {link: radio, camera: false}]}]",
			dips: []string{dipOf("radio", "down: 400kbps, buffer: 20000", linkBackS, 10)}},
		"an uplink dips twice": {seats: 2, cast: "seed: 42" + links + "rooms: [{name: pair, people: [{link: wide, screen: true}, {link: home}]}]",
			dips: []string{dipOf("home", "up: 400kbps, buffer: 50000", 6, 3), dipOf("home", "up: 400kbps, buffer: 50000", linkBackS, 10)}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if seconds := s.recovery(t); seconds > mostRecoveryS {
				t.Errorf("a flow took %d s to be back", seconds)
			}
		})
	}
}

func TestASchoolIsBackSoonAfterOneDip(t *testing.T) {
	t.Parallel()
	s := story{seats: 2, cast: browsers + `links: {wide: {down: 100Mbps, up: 100Mbps}}
shared: {school: {down: 100Mbps, up: 100Mbps}}
rooms: [{name: pairs, count: 4, join_over: 2s, people: [{link: wide}, {link: wide, via: school}]}]`,
		dips: []string{dipOf("school", "down: 800kbps, buffer: 30000", linkBackS, 8)}}
	knownbug.Over(t, "schools-take-over-8-s-after-a-dip", "the seconds until every video is back", s.recovery(t), soonS, mostRecoveryS)
}

func TestACoverEndsThoughTheLinkThatMovedSendsNothing(t *testing.T) {
	t.Parallel()
	encodings := map[bool]map[uint32]bool{false: {}, true: {}} // by whether it is late
	simulate(t, browsers+`
duration: 55s
warmup: 12s
links: {home: {down: 8Mbps, buffer: 100000}}
rooms: [{name: pair, people: [{link: clean}, {link: home}]}]
events:
  - {at: 2s, set_link: home, to: {up: 600kbps}, for: 1s}
  - {at: 7s, set_link: home, to: {up: 600kbps}, for: 1s}
  - {at: 12s, mute: pair}`, sim.Options{Tap: func(p sim.Packet) bool {
		if _, _, resent, ok := video(p.Data); ok && !resent && !p.RTCP && !p.Up && p.Person == student && p.At > 12*time.Second {
			h, _ := wire.ParseRTP(p.Data)
			encodings[p.At > (12+mostRecoveryS)*time.Second][h.SSRC] = true
		}
		return true
	}})
	if soon, late := len(encodings[false]), len(encodings[true]); soon != 2 || late != 1 {
		t.Errorf("the student gets %d encodings after the dips, and %d half a minute later", soon, late)
	}
}

package edgecases

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

// hostile is a scenario in which each <a|b|c> stands for one of its choices.
const hostile = `
duration: 4s
warmup: <0s|1s>
budget: <{}|{ratio: 0}|{burst_bytes: 2000}|{burst_bytes: 2000}|{max_age: 100ms}|{max_age: 2s}>
media:
  video: <1kbps|100kbps|1.5Mbps|1.5Mbps|12Mbps>
  audio: <1kbps|64kbps|400kbps>
  fps: <1|30|30|120>
  keyframe_factor: <1|5|5|100>
  frame_spread: <0|0.3|2>
  adapts: <true|false>
  first_seq: <random|0|65400|65535>
links: {a: LINK, b: LINK}
shared: {neck: {down: <0.5x|2x>, queue: <0ms|100ms>}}
rooms:
  - name: lesson
    <count: 1|start: 0s|stay: 3s>
    people:
      - {link: a, via: neck}
      - {count: <1|1|3>, link: b, camera: <true|true|false>, microphone: <true|true|false>, behaviour: <normal|slow|greedy|mute|keyframe_spam>}
events: [EVENT, EVENT, EVENT]
`

const (
	hostileLink = `{<|||stall: {every: 1s, for: 150ms}, >loss: <0|0|0.02|0.15|0.5|1>, burst: <0ms|20ms|500ms>, delay: <0ms|2ms|20ms|300ms>, jitter: <0ms|5ms|80ms>,
    reorder: <0|0|0.05|1>, down: <2x|2x|0.3x|10kbps|1Gbps>, up: <4Mbps|0.5x|1Gbps>, queue: <0ms|5ms|100ms|2s>}`
	hostileEvent = `{at: <0|1|2|3>.<00|13|31|57|80>s, <outage: neck, for: 700ms|rebind: lesson|mute: lesson, for: 2s|mute: lesson, share: 0.5|second_connection: lesson, share: 0.5|` +
		`remove_member: lesson, share: 0.1|set_budget: lesson, to: {ratio: 0.02, max_age: 150ms}|set_budget: lesson, to: {max_age: 1s}|` +
		`competing_flow: a|cross_traffic: neck, rate: 1x>}`
)

var choices = regexp.MustCompile(`<[^>]*>`)

func FuzzPromisesHoldInAnyScenario(f *testing.F) {
	for seed := range uint64(60) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		random := rand.New(rand.NewPCG(seed, 0))
		template := strings.NewReplacer("LINK", hostileLink, "EVENT", hostileEvent).Replace(hostile)
		file := fmt.Sprintf("seed: %d", seed) + choices.ReplaceAllStringFunc(template, func(list string) string {
			options := strings.Split(strings.Trim(list, "<>"), "|")
			return options[random.IntN(len(options))]
		})
		t.Log(file)
		play(t, file, nil)
	})
}

// What the old connection was sent is a resend on the new one, whose bucket is empty.
func TestBudgetAndAgeHoldAcrossReconnects(t *testing.T) {
	play(t, `
duration: 6s
warmup: 0s
budget: {burst_bytes: 2000, max_age: 100ms}
media: {video: 300kbps}
rooms: [{name: trios, count: 10, join_over: 1s, people: [{count: 3, link: wifi8}]}]
events:
  - {at: 1s, second_connection: trios, share: 0.3}
  - {at: 2s, second_connection: trios, share: 0.3}
  - {at: 3s, second_connection: trios, share: 0.3}
  - {at: 4s, second_connection: trios, share: 0.3}
  - {at: 5s, second_connection: trios, share: 0.3}
`, nil)
}

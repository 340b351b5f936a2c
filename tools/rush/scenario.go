package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// firstJoin is from the scenario's start.
const firstJoin = time.Second

// peakRooms is the mix of the scenario `peak`, which has peakPeople.
var peakRooms = []struct{ size, count int }{{2, 24000}, {3, 2600}, {4, 2000}, {6, 500}, {8, 900}}

const peakPeople = 74000

// scenarioOf returns a scenario for bench, in which people come at an even rate.
func scenarioOf(o options) (text string, people int) {
	var sizes []int
	for _, kind := range peakRooms {
		for range (kind.count*o.rate*int(o.lasts.Seconds()) + peakPeople/2) / peakPeople {
			sizes, people = append(sizes, kind.size), people+kind.size
		}
	}
	random := rand.New(rand.NewPCG(o.seed, 0))
	random.Shuffle(len(sizes), func(i, j int) { sizes[i], sizes[j] = sizes[j], sizes[i] })
	order := random.Perm(people)

	var out strings.Builder
	fmt.Fprintf(&out, "name: rush\nwarmup: 0s\nseed: %d\nduration: %v\n", o.seed, o.until+2*firstJoin)
	out.WriteString("media: {video: 8kbps, fps: 5, audio: 2kbps, audio_packets: 5}\nlinks: {clean: {down: 20Mbps}}\nrooms:\n")
	first := 0
	for i, size := range sizes {
		fmt.Fprintf(&out, "  - name: room%d\n    count: 1\n    people:\n", i)
		for member := range size {
			place := first
			if o.apart {
				place = order[first+member]
			}
			fmt.Fprintf(&out, "      - {count: 1, link: clean, start: %dms}\n", (firstJoin + o.lasts*time.Duration(place)/time.Duration(people)).Milliseconds())
		}
		first += size
	}
	return out.String(), people
}

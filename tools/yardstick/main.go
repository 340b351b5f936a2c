// Yardstick loads a running WebRTC relay with synthetic calls over emulated
// access links, and prints what the calls were like and what they cost.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/netip"
	"os"
	"strconv"
	"strings"
)

// options are repeated in the report.
type options struct {
	Relay    string  `json:"relay"`
	Addr     string  `json:"-"`
	PIDs     []int   `json:"-"`
	Rooms    int     `json:"rooms"`
	Mix      string  `json:"mix"`
	Profile  string  `json:"profile"`
	EveryLeg bool    `json:"every_leg"`
	Shared   float64 `json:"shared"`
	StuckMs  int     `json:"stuck_ms"`
	Warmup   int     `json:"warmup_s"`
	Seconds  int     `json:"seconds"`
	Seed     uint64  `json:"seed"`
}

func main() {
	var o options
	flag.StringVar(&o.Relay, "relay", "", "brightrelay, livekit, janus, galene or mediasoup")
	flag.StringVar(&o.Addr, "addr", "", "the relay's signalling address, such as 127.0.0.1:7880")
	flag.Func("pid", "the relay's process IDs, separated by commas", func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			pid, err := strconv.Atoi(text)
			if err != nil {
				return err
			}
			o.PIDs = append(o.PIDs, pid)
		}
		return nil
	})
	flag.IntVar(&o.Rooms, "rooms", 40, "number of rooms")
	flag.StringVar(&o.Mix, "mix", "2:70,3:15,4:8,6:4,8:3", "room sizes, as size:weight pairs")
	flag.StringVar(&o.Profile, "profile", "clean", "clean, wifi2, wifi8 or mobile15")
	flag.BoolVar(&o.EveryLeg, "every-leg", false, "lose packets on the publisher's leg too")
	flag.Float64Var(&o.Shared, "shared", 0, "add a shared downlink of this many times the media rate, with an outage")
	flag.IntVar(&o.StuckMs, "stuck-ms", 1000, "ask for a keyframe after this long without a decodable frame")
	flag.IntVar(&o.Warmup, "warmup", 5, "seconds between set-up and measuring")
	flag.IntVar(&o.Seconds, "seconds", 30, "seconds to measure")
	flag.Uint64Var(&o.Seed, "seed", 1, "seed for loss and jitter")
	flag.Parse()

	if err := o.check(); err != nil {
		log.Fatal(err)
	}
	result, err := run(o)
	if err != nil {
		log.Fatal(err)
	}
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	if err := out.Encode(result); err != nil {
		log.Fatal(err)
	}
}

func (o options) check() error {
	_, knownProfile := profiles[o.Profile]
	addr, _ := netip.ParseAddrPort(o.Addr)
	switch {
	case relays[o.Relay] == nil:
		return fmt.Errorf("unknown -relay %q", o.Relay)
	case !knownProfile:
		return fmt.Errorf("unknown -profile %q", o.Profile)
	case !addr.Addr().IsLoopback():
		return errors.New("-addr must be a loopback IP address and a port")
	case len(o.PIDs) == 0:
		return errors.New("-pid is required")
	case o.Rooms < 1 || o.Seconds < 1:
		return errors.New("-rooms and -seconds must be positive")
	case o.Shared > 0 && o.Seconds < 12:
		return errors.New("-shared needs -seconds of 12 or more")
	}
	return nil
}

// roomSizes deals out rooms in proportion to the weights in the mix.
func (o options) roomSizes() ([]int, error) {
	var deck []int
	for pair := range strings.SplitSeq(o.Mix, ",") {
		var size, weight int
		if _, err := fmt.Sscanf(pair, "%d:%d", &size, &weight); err != nil || size < 2 || weight < 1 {
			return nil, fmt.Errorf("bad -mix entry %q", pair)
		}
		for range weight {
			deck = append(deck, size)
		}
	}
	sizes := make([]int, o.Rooms)
	for i := range sizes {
		sizes[i] = deck[(2*i+1)*len(deck)/(2*o.Rooms)]
	}
	return sizes, nil
}

// Command joincost measures what a join costs the relays, their store and the client, with TLS.
// It counts the packets of the whole network namespace, so give it one of its own: unshare -n sh -c 'ip link set lo up; joincost'.
// Silent Go clients with the SDK's tracks join at a steady rate, and the cost of merely being there is taken off.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/lab/harness"
)

const settleFor, idleFor = 2 * time.Second, 4 * time.Second

// joinWithin ends a run on a machine that is too busy for it.
const joinWithin = 20 * time.Second

// roomSizes repeat. They are about those of the peak.
var roomSizes = []int{2, 2, 2, 3, 2, 2, 2, 2, 4, 2, 2, 2, 2, 3, 2, 2, 2, 2, 8, 2}

var (
	binary = flag.String("relay", "bin/brightrelay", "the program to measure")
	nodes  = flag.Int("nodes", 3, "how many relays there are, in three zones")
	shards = flag.Int("shards", 1, "each relay's shards")
	rooms  = flag.Int("rooms", 100, "how many rooms fill")
	rate   = flag.Int("rate", 30, "joins a second")

	profiles = flag.String("profiles", "", "a directory for profiles of the relays and the clients")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	cluster, err := harness.Start(ctx, harness.Config{
		Binary: *binary, Nodes: *nodes, Zones: 3, TLS: true, Args: []string{fmt.Sprint("--shards=", *shards), "--capacity=100000", "--pprof"},
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	tokens, err := invite(ctx, cluster.Nodes[0].API())
	if err != nil {
		return err
	}
	idle := func() error { time.Sleep(idleFor); return nil }
	var phases [3]usage
	for i, phase := range []func() error{idle, func() error { return join(ctx, cluster, tokens) }, idle} {
		if phases[i], err = measure(ctx, cluster, phase); err != nil {
			return err
		}
	}
	empty, joining, full := phases[0], phases[1], phases[2]
	halfRamp := (joining.seconds - settleFor.Seconds()) / 2
	for i, name := range figures {
		resting := empty.rate(i)*halfRamp + full.rate(i)*(joining.seconds-halfRamp)
		people := float64(len(tokens))
		fmt.Printf("%s: %.2f a join, then %.2f a second\n", name, (joining.counts[i]-resting)/people, (full.rate(i)-empty.rate(i))/people)
	}
	return nil
}

// invite returns tokens in the order of their joins: each room's first member, then each second one, and so on.
func invite(ctx context.Context, api *apiclient.Client) (tokens []apiclient.Token, err error) {
	for seat := range 8 {
		for i := range *rooms {
			if seat >= roomSizes[i%len(roomSizes)] {
				continue
			}
			room, member := fmt.Sprint("room", i), fmt.Sprint("member", seat)
			if seat == 0 {
				if _, err := api.PutRoom(ctx, room, apiclient.RoomChange{}); err != nil {
					return nil, err
				}
			}
			if _, err := api.PutMember(ctx, room, apiclient.Member{ID: member}); err != nil {
				return nil, err
			}
			token, err := api.Token(ctx, room, member, time.Hour)
			if err != nil {
				return nil, err
			}
			tokens = append(tokens, token)
		}
	}
	return tokens, nil
}

func join(ctx context.Context, cluster *harness.Cluster, tokens []apiclient.Token) error {
	log.Printf("%d people join", len(tokens))
	ctx, cancel := context.WithTimeout(ctx, time.Duration(len(tokens) / *rate)*time.Second+joinWithin)
	defer cancel()
	var joins errgroup.Group
	if *profiles != "" {
		seconds := len(tokens) / *rate
		joins.Go(func() error { return saveOwnProfile(seconds) })
		for _, node := range cluster.Nodes {
			joins.Go(func() error { return saveProfiles(ctx, node, seconds) })
		}
	}
	pace := time.NewTicker(time.Second / time.Duration(*rate))
	defer pace.Stop()
	for _, token := range tokens {
		<-pace.C
		joins.Go(func() error {
			tracks := []client.Source{client.Microphone, client.Camera, client.Screen, client.Camera}
			_, err := client.Join(ctx, client.Config{URLs: token.URLs, Token: token.Token, Publish: tracks, TLS: cluster.TLS})
			return err
		})
	}
	defer time.Sleep(settleFor)
	return joins.Wait()
}

// Command rig gives the browser tests what JavaScript lacks: emulated links, a cluster
// to do faults to, and a publisher that uses up sequence numbers fast. It prints its URL,
// takes JSON by POST, and ends when its standard input does.
package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/gate"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

type rig struct {
	gates     map[uint64]*gate.Gate
	publisher publisher
	cluster   cluster
	echoes    map[uint64]*echo
}

// linkRequest makes or changes the link of the person with this seed.
type linkRequest struct {
	Seed   uint64
	Member gate.Member
	URLs   []string
	Link   struct {
		Name           string
		DownBps, UpBps float64 // zero: the named link's own
		SparePublished bool
		Cut            bool
		LaterDelayMs   int // each way, from three seconds on
	}
}

func (r *rig) setLink(request linkRequest) (any, error) {
	l, ok := scenario.BuiltinLinks()[request.Link.Name]
	if !ok {
		return nil, fmt.Errorf("no link is called %q", request.Link.Name)
	}
	if request.Link.DownBps > 0 {
		l.Down = scenario.Rate{Bps: request.Link.DownBps}
	}
	if request.Link.UpBps > 0 {
		l.Up = scenario.Rate{Bps: request.Link.UpBps}
	}
	if request.Link.Cut {
		l.Loss, l.Burst = 1, 0
	}
	l.LossyPublish = !request.Link.SparePublished
	if r.gates[request.Seed] == nil {
		g, err := gate.New(request.Member, l, request.Seed)
		if err != nil {
			return nil, err
		}
		if r.gates[request.Seed] = g; r.cluster.Cluster != nil {
			g.Cut = r.cluster.cutFromClients
		}
	}
	g := r.gates[request.Seed]
	if g.SetLink(l); request.Link.LaterDelayMs > 0 {
		l.Delay = time.Duration(request.Link.LaterDelayMs) * time.Millisecond
		time.AfterFunc(3*time.Second, func() { g.SetLink(l) })
	}
	return g.URLs(request.URLs)
}

var oneAtATime sync.Mutex

func handle[Request any](path string, do func(Request) (any, error)) {
	http.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		oneAtATime.Lock()
		defer oneAtATime.Unlock()
		var request Request
		var result any
		err := json.NewDecoder(r.Body).Decode(&request)
		if err == nil {
			result, err = do(request)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		_ = json.NewEncoder(w).Encode(result) // the test notices
	})
}

func main() {
	r := &rig{gates: map[uint64]*gate.Gate{}, echoes: map[uint64]*echo{}}
	handle("/link", r.setLink)
	handle("/rebind", func(request linkRequest) (any, error) {
		r.gates[request.Seed].Rebind()
		return nil, nil
	})
	handle("/stall", func(request linkRequest) (any, error) {
		r.gates[request.Seed].Stall(request.URLs[0])
		return nil, nil
	})
	handle("/cluster", r.cluster.start)
	handle("/fault", r.cluster.fault)
	handle("/heal", r.cluster.heal)
	handle("/channel", r.openChannel)
	handle("/channel/answer", r.answerChannel)
	handle("/channel/cut", r.cutChannel)
	handle("/record", record)
	handle("/listen", listen)
	handle("/simulate", simulate)
	handle("/publish", r.publisher.start)
	handle("/published", func(struct{}) (any, error) { return r.publisher.packets.Load(), nil })

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%q\n", "http://"+listener.Addr().String())
	go func() { log.Fatal(http.Serve(listener, nil)) }()
	_, _ = io.Copy(io.Discard, os.Stdin)
}

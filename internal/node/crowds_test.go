package node

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/protocol"
)

func TestThePortsTogetherLeaveDescriptorsForTheRest(t *testing.T) {
	for _, descriptors := range []int{1024, 20_000, 131_072} {
		for turnPorts := range 3 {
			s := shareOut(descriptors, 40_000, turnPorts)
			if all := s.http + 2*turnPorts*s.turn + s.peers + s.metrics; all > descriptors*9/10 || s.webSockets >= s.http {
				t.Errorf("%d descriptors, %d TURN ports: %+v", descriptors, turnPorts, s)
			}
		}
	}
}

func TestIdleConnectionsOnEveryPortHarmNoCallAndBarNoJoin(t *testing.T) {
	t.Parallel()
	const descriptors = 400
	limited := filepath.Join(t.TempDir(), "limited")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d && exec %q \"$@\"\n", descriptors, harnesstest.Binary(t))
	if err := os.WriteFile(limited, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	turn, metrics := freeAddress(t), freeAddress(t)
	cluster := must(harness.Start(t.Context(), harness.Config{
		Binary: limited, Nodes: 1, Args: []string{"--shards=1", "--turn-listen", turn, "--metrics-listen", metrics},
	}))
	defer cluster.Close()
	n := cluster.Nodes[0]
	tokens := makeRoom(t, n.API(), "maths", "ann", "bob")
	ann := enter(t, n.URL, joinAs(tokens["ann"]))

	for _, address := range []string{strings.TrimPrefix(n.URL, "http://"), turn, metrics} {
		for range descriptors * 11 / 10 {
			conn := must(net.Dial("tcp", address))
			defer conn.Close()
		}
	}

	fresh := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: requestWithin / 2}
	for _, url := range []string{n.URL + "/readyz", "http://" + metrics + "/metrics"} {
		if err := expectStatus(fresh, url, http.StatusOK); err != nil {
			t.Error(err)
		}
	}
	enter(t, n.URL, joinAs(tokens["bob"]))
	ann.send(protocol.Message{Type: protocol.TypePing, ID: 1})
	ann.expect(protocol.TypePong)
}

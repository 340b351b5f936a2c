package node

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pion "github.com/pion/turn/v5"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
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

func TestStrangersOnEveryPortHarmNoCallAndBarNoJoin(t *testing.T) {
	t.Parallel()
	for name, says := range map[string]string{
		"idle":     "",
		"one byte": "G",
		"refused, and slow to close": "GET " + protocol.Path + " HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: websocket\r\n" +
			"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) { testStrangers(t, says) })
	}
}

func testStrangers(t *testing.T, says string) {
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
			_, _ = conn.Write([]byte(says))
			time.Sleep(time.Millisecond) // for the node to read it
		}
	}

	fresh := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: requestWithin / 2}
	for _, url := range []string{n.URL + "/readyz", "http://" + metrics + "/metrics"} {
		if err := expectStatus(fresh, url, http.StatusOK); err != nil {
			t.Error(err)
		}
	}
	dial(t, n.URL, joinAs(tokens["bob"])).expect(protocol.TypeWelcome)
	ann.send(protocol.Message{Type: protocol.TypePing, ID: 1})
	ann.expect(protocol.TypePong)
}

func TestARemovalVoidsTURNCredentials(t *testing.T) {
	t.Parallel()
	address := freeAddress(t)
	n := newSite(t).start("first", "--turn-listen", address)
	var welcome protocol.Message
	join := joinAs(makeRoom(t, n.api, "maths", "ann")["ann"])
	eventually(t, "join", func(context.Context) error {
		if welcome = dial(t, n.url, join).next(protocol.TypeWelcome); welcome.Error != nil {
			return welcome.Error
		}
		return nil
	})
	allocate := func() error {
		conn := must(net.Dial("tcp", address))
		defer conn.Close()
		client := must(pion.NewClient(&pion.ClientConfig{
			TURNServerAddr: address, Conn: pion.NewSTUNConn(conn), RTO: time.Second,
			Username: welcome.ICEServers[0].Username, Password: welcome.ICEServers[0].Credential,
		}))
		defer client.Close()
		_ = client.Listen()
		_, err := client.Allocate()
		return err
	}
	if err := allocate(); err != nil {
		t.Fatal(err)
	}
	eventually(t, "remove", func(ctx context.Context) error { return n.api.RemoveMember(ctx, "maths", "ann") })
	if allocate() == nil {
		t.Error("a removed member got an allocation")
	}
}

func TestAFloodOfWebSocketPingsIsSlowed(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	ann := enter(t, n.url, joinAs(makeRoom(t, n.api, "maths", "ann")["ann"]))
	go func() {
		for err := error(nil); err == nil; {
			_, _, err = ann.conn.Read(t.Context())
		}
	}()
	began := time.Now()
	for range 200 {
		if err := ann.conn.Ping(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if took := time.Since(began); took < 900*time.Millisecond {
		t.Errorf("200 pings were answered in %v", took)
	}
}

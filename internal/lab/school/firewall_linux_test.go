package school

import (
	"bytes"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
)

func TestGoClientsTakeTURNWhileOnlySTUNPasses(t *testing.T) {
	if os.Getenv(insideVariable) == "" {
		t.Parallel()
		runIsolated(t)
		return
	}
	if _, err := exec.LookPath("nft"); err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	// The node binds its sockets, so only the clients send from this address.
	run(t, "ip link set lo up")
	run(t, "ip address add 127.0.0.2/8 dev lo")
	run(t, "ip route replace local 127.0.0.1 dev lo table local src 127.0.0.2")
	node := harnesstest.Start(t, 1, "--shards=1").Nodes[0]
	run(t, "nft table ip school { chain in { type filter hook input priority 0 ; ip saddr 127.0.0.2 meta l4proto udp @th,96,32 != 0x2112a442 drop ; } ; }")
	l := startLesson(t, node, "room", false)
	await := func(what string, done func() bool) {
		for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("gave up waiting for", what)
			}
		}
	}
	var since time.Duration
	heard := func() bool { return l.heard(span{since, client.Now()}) > audioPerSecond/2 }
	await("sound by TURN", heard)
	run(t, "nft flush chain ip school in ; add rule ip school in ip saddr 127.0.0.2 meta l4proto udp @th,64,2 2 counter") // RTP's version
	await("the tutor's return to UDP", func() bool { return !bytes.Contains(run(t, "nft list ruleset"), []byte("packets 0 ")) })
	since = client.Now()
	await("sound by UDP", heard)
}

package school

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/apart"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
)

// behindFirewall starts a node of whose clients only STUN passes by UDP. Outside a network of its own, it runs the test there and returns nil.
func behindFirewall(t *testing.T, flags ...string) *harness.Cluster {
	if apart.Role() == "" {
		t.Parallel()
		t.Log(apart.InOwnNetwork(t))
		return nil
	}
	if _, err := exec.LookPath("nft"); err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	// The node binds its sockets, so only the clients send from this address.
	run(t, "ip link set lo up")
	run(t, "ip address add 127.0.0.2/8 dev lo")
	run(t, "ip route replace local 127.0.0.1 dev lo table local src 127.0.0.2")
	cluster := harnesstest.Start(t, 1, append(flags, "--shards=1")...)
	run(t, "nft table ip school { chain in { type filter hook input priority 0 ; ip saddr 127.0.0.2 meta l4proto udp @th,96,32 != 0x2112a442 drop ; } ; }")
	return cluster
}

func await(t *testing.T, what string, done func() bool) {
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func TestGoClientsTakeTURNWhileOnlySTUNPasses(t *testing.T) {
	cluster := behindFirewall(t)
	if cluster == nil {
		return
	}
	l := startLesson(t, cluster.Nodes[0], "room", false)
	var since time.Duration
	heard := func() bool { return l.heard(span{since, client.Now()}) > audioPerSecond/2 }
	await(t, "sound by TURN", heard)
	run(t, "nft flush chain ip school in ; add rule ip school in ip saddr 127.0.0.2 meta l4proto udp @th,64,2 2 counter") // RTP's version
	await(t, "the tutor's return to UDP", func() bool { return !bytes.Contains(run(t, "nft list ruleset"), []byte("packets 0 ")) })
	since = client.Now()
	await(t, "sound by UDP", heard)
}

func TestARecorderTakesTURNWhileItsUDPIsBlocked(t *testing.T) {
	archive := t.TempDir()
	cluster := behindFirewall(t, "--archive", archive)
	if cluster == nil {
		return
	}
	recorder, err := cluster.StartRecorder()
	if err != nil {
		t.Fatal(err)
	}
	defer recorder.Stop()
	startLesson(t, cluster.Nodes[0], "room", false)
	await(t, "the room to be recorded", func() bool {
		_, err := cluster.Nodes[0].API().PutRoom(t.Context(), "room", api.RoomChange{Record: new(true)})
		return err == nil
	})
	await(t, "the tutor's sound in the archive", func() bool {
		files, _ := filepath.Glob(filepath.Join(archive, "rooms/room/recordings/*/tutor/microphone/*.webm"))
		return len(files) > 1
	})
}

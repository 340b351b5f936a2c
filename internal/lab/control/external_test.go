package control

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func freeAddress(t *testing.T) string {
	address, err := harness.ReservePort()
	must(t, err)
	return address.String()
}

func TestALessonOverTLSFailsOverOnAnExternalEtcd(t *testing.T) {
	failOverOnAnExternalEtcd(t, "a", "b")
}

// It hears no peer, so only the clients can tell it that the others are dead.
func TestTheSecondStandbyTakesOverAsTheLastRelay(t *testing.T) {
	failOverOnAnExternalEtcd(t, "a", "b", "c")
}

// failOverOnAnExternalEtcd kills all of a lesson's relays but the last.
func failOverOnAnExternalEtcd(t *testing.T, names ...string) {
	needsOwnCluster(t)
	etcd := freeAddress(t)
	keys := storetest.External(t, etcd)
	nodes := map[string]*exec.Cmd{}
	var urls []string
	for _, name := range names {
		url := "https://" + freeAddress(t)
		node := exec.CommandContext(t.Context(), harnesstest.Binary(t), "serve", "--name", name, "--url", url,
			"--keys", keys.Dir, "--peer-listen", freeAddress(t), "--media-port", "0", "--shards", "1",
			"--store-endpoints", etcd, "--store-ca", keys.Path(pki.CAFile),
			"--store-cert", keys.Path(pki.NodeCertFile), "--store-key", keys.Path(pki.NodeKeyFile))
		node.Stderr = t.Output()
		must(t, node.Start())
		t.Cleanup(func() { _ = node.Wait() })
		nodes[name], urls = node, append(urls, url)
	}
	target := newTarget(t, urls, keys, nil)
	lesson, err := startCall(t.Context(), target, "lesson")
	defer lesson.end()
	must(t, err)

	var owner, standby string
	awaitRoom := func(test func(api.Room) bool) {
		t.Helper()
		must(t, target.insist(t.Context(), func(ctx context.Context, node *api.Client) error {
			r, err := node.Room(ctx, "lesson")
			if err == nil && !test(r) {
				err = notYet("the owner is %s", r.Owner)
			}
			return err
		}))
	}
	awaitRoom(func(r api.Room) bool { return r.Standby != "" })
	if len(names) > 2 {
		time.Sleep(4 * time.Second) // for the connections with the second standby
	}
	awaitRoom(func(r api.Room) bool { owner, standby = r.Owner, r.Standby; return true })
	if len(names) > 2 {
		must(t, nodes[standby].Process.Kill())
	}
	must(t, nodes[owner].Process.Kill())
	awaitRoom(func(r api.Room) bool { return r.Owner != owner })
	must(t, lesson.awaitAudio(t.Context()))
	must(t, lesson.removePupil(t.Context()))
}

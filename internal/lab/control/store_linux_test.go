package control

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/lab/timed"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("waited in vain for", what)
		}
	}
}

// smallDisk mounts a file system of its own, and returns a switch that leaves it no free block.
func smallDisk(t *testing.T, dir string) (setFull func(bool)) {
	const roomy = "size=512m"
	must(t, os.MkdirAll(dir, 0o700))
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, roomy); err != nil {
		t.Skip("needs the right to mount: ", err)
	}
	t.Cleanup(func() { must(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	filler := filepath.Join(dir, "filler")
	return func(full bool) {
		if !full {
			must(t, errors.Join(os.Remove(filler), syscall.Mount("", dir, "", syscall.MS_REMOUNT, roomy)))
			return
		}
		var disk syscall.Statfs_t
		must(t, syscall.Statfs(dir, &disk))
		const slack = 4 << 20 // for what is written meanwhile
		must(t, syscall.Mount("", dir, "", syscall.MS_REMOUNT, fmt.Sprint("size=", int64(disk.Blocks-disk.Bfree)*disk.Bsize+slack)))
		if err := os.WriteFile(filler, make([]byte, 2*slack), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatal("the disk is not full: ", err)
		}
	}
}

func TestFullDisksStopOnlyTheStoreUntilThereIsSpace(t *testing.T) {
	timed.Test(t)
	needsOwnCluster(t)
	dir := t.TempDir()
	var disks []func(bool)
	for i := range 3 {
		disks = append(disks, smallDisk(t, filepath.Join(dir, fmt.Sprint("n", i))))
	}
	local, err := harness.Start(t.Context(), harness.Config{Binary: harnesstest.Binary(t), Nodes: len(disks), Dir: dir})
	must(t, err)
	t.Cleanup(local.Close)
	s := shell{t: t, target: newTarget(t, local.URLs(), local.Keys, local)}
	lesson := s.call("lesson")

	for _, setFull := range disks {
		setFull(true)
	}
	var acknowledged []string
	var calls, refusals int
	var pending, unexplained bool
	givesCause := func(n *harness.Node) bool { return strings.Contains(n.LogTail(), "no space left on device") }
	eventually(t, "three refusals in a row, and a log that gives their cause", func() bool {
		calls++
		id := fmt.Sprint("room-", calls)
		_, err := s.node(calls).PutRoom(t.Context(), id, api.RoomChange{Members: []api.Member{{ID: "m", Name: strings.Repeat("語", 60)}}})
		// The last write before the store stops may be pending. It is stored, and so it must survive too.
		if pending && err == nil {
			timed.Missed(t, "%s was made after a pending write, so the store had not stopped", id)
		}
		pending = pending && err != nil || api.CodeOf(err) == api.CodePending
		if refusals++; err == nil || api.CodeOf(err) == api.CodePending {
			acknowledged, refusals = append(acknowledged, id), 0
		} else if api.CodeOf(err) != api.CodeUnavailable {
			t.Fatal(err)
		}
		if refusals < 3 {
			return false
		}
		explained := slices.ContainsFunc(local.Nodes, givesCause)
		unexplained = unexplained || !explained
		return explained
	})
	if unexplained {
		timed.Missed(t, "three refusals came before any log gave their cause")
	}
	must(t, lesson.awaitAudio(t.Context()))
	for _, node := range local.Nodes {
		must(t, node.Crash())
	}

	for _, setFull := range disks {
		setFull(false)
	}
	freed := time.Now()
	s.awaitReady()
	t.Logf("%d rooms were made on full disks; ready %v after there was space", len(acknowledged), time.Since(freed))
	for _, id := range acknowledged {
		must(t, s.insist(t.Context(), func(ctx context.Context, node *api.Client) error { _, err := node.Room(ctx, id); return err }))
	}
	must(t, s.call("later").removePupil(t.Context()))
	must(t, lesson.awaitAudio(t.Context()))
	// A lesson should leave a relay that stands still. A move for the relay's store or fitness is the disks' doing on any machine.
	if moved := s.room("lesson"); moved.Epoch != 1 {
		causes := s.takeovers(t)
		t.Logf("the lesson is at epoch %d, and the takeovers were %v", moved.Epoch, causes)
		if causes[string(plan.Storeless)]+causes[string(plan.Draining)] > 0 {
			t.Fatal("the full disks moved the lesson")
		}
		timed.Missed(t, "the lesson has moved")
	}
}

func TestANodeRestartsOnADiskThatFrozeUnderIt(t *testing.T) {
	needsOwnCluster(t)
	dir := t.TempDir()
	freeze := storetest.FreezableDisk(t, filepath.Join(dir, "n0"))
	local, err := harness.Start(t.Context(), harness.Config{Binary: harnesstest.Binary(t), Nodes: 3, Dir: dir})
	must(t, err)
	t.Cleanup(local.Close)
	frozen, sound := local.Nodes[0], local.Nodes[1]
	freeze()
	eventually(t, "a write that hangs", func() bool {
		_, _ = sound.API().PutRoom(t.Context(), rand.Text(), api.RoomChange{})
		threads, _ := procfs.AllThreads(frozen.StorePID())
		return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
			stat, err := thread.Stat()
			return err == nil && stat.State == "D"
		})
	})
	knownbug.Tolerate(t, "restart-on-a-frozen-disk", func(tb testing.TB) {
		must(t, frozen.Restart(harness.KeptDisk))
		for deadline := time.Now().Add(patience); !strings.Contains(frozen.LogTail(), "store member cannot write"); time.Sleep(10 * time.Millisecond) {
			if err := frozen.Crash(); err != nil || time.Now().After(deadline) {
				tb.Fatal("no member shows the disk to the others: ", err)
			}
		}
	})
}

func TestAMemberDiesWithItsNodeEvenWhilePaused(t *testing.T) {
	s := startShell(t, 1)
	node := s.local.Nodes[0]
	member, err := procfs.NewProc(node.StorePID())
	must(t, err)
	must(t, errors.Join(syscall.Kill(member.PID, syscall.SIGSTOP), syscall.Kill(node.PID(), syscall.SIGKILL)))
	eventually(t, "the member's end", func() bool {
		stat, err := member.Stat()
		return err != nil || stat.State == "Z"
	})
	must(t, node.Restart(harness.KeptDisk))
	s.awaitReady()
}

func TestAllNodesStartOnThePreviousProgramsDisksAndReadItsBackup(t *testing.T) {
	if *previous == "" {
		t.Skip("needs -previous")
	}
	s, replaceBinary := startPrevious(t)
	w := newWorkload(s.target)
	s.call("lesson").end()
	ctx, stop := context.WithTimeout(t.Context(), 5*time.Second)
	defer stop()
	var running sync.WaitGroup
	for i := range callers {
		running.Go(func() { w.run(ctx, seeded(i)) })
	}
	running.Wait()
	backup := filepath.Join(t.TempDir(), "backup.json")
	saved, err := s.tryWith(*previous, "backup "+backup)
	must(t, err)
	rooms := strings.Fields(saved)[1]

	replaceBinary()
	for _, disk := range []harness.Disk{harness.KeptDisk, harness.EmptyDisk} {
		for _, node := range s.local.Nodes {
			node.Kill()
		}
		for _, node := range s.local.Nodes {
			must(t, node.Restart(disk))
		}
		s.awaitReady()
		if disk == harness.EmptyDisk {
			s.expect("restore --earlier-nodes-stopped "+backup, "restored "+rooms+" rooms")
		}
		s.expect("backup "+filepath.Join(t.TempDir(), "again.json"), "saved "+rooms+" rooms")
		w.check(t)
	}
}

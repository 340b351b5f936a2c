package harness

import (
	"context"
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
)

// Disk is what a node restarts with.
type Disk int

// The disks. OldDisk is the one that SaveDisk copied.
const (
	KeptDisk Disk = iota
	EmptyDisk
	OldDisk
)

// starvePeriod is the one by which Linux throttles a container.
const starvePeriod = 100 * time.Millisecond

// Kill ends the node and its store member at once, and waits until they are gone.
func (n *Node) Kill() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil && n.process.running() {
		n.killed = true
		n.process.kill()
	}
}

// KillStore ends only the node's store member, if it has one, which the node then starts again.
func (n *Node) KillStore() {
	if pid := n.StorePID(); pid != 0 {
		_ = syscall.Kill(pid, syscall.SIGKILL) // it may just have ended
	}
}

// Terminate sends SIGTERM to all of the node's processes, as systemd does. The node drains, and this waits for its end.
func (n *Node) Terminate(ctx context.Context) error {
	n.mu.Lock()
	p := n.process
	n.killed = true
	n.mu.Unlock()
	if err := p.signal(syscall.SIGTERM); err != nil {
		return err
	}
	select {
	case <-p.exited:
		if !p.cmd.ProcessState.Success() {
			return errors.New(n.Name + " ended with " + p.cmd.ProcessState.String())
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Restart kills the node if it runs, and starts it again. It does not wait for it to be ready.
func (n *Node) Restart(disk Disk) error {
	n.Kill()
	n.mu.Lock()
	defer n.mu.Unlock()
	if disk != KeptDisk {
		if err := os.RemoveAll(n.DataDir()); err != nil {
			return err
		}
	}
	if disk == OldDisk {
		if err := copyDir(n.DataDir(), n.path(".old")); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(n.DataDir(), 0o700); err != nil {
		return err
	}
	return n.launch()
}

// SaveDisk copies the node's disk, for a later restart with OldDisk. The node is
// paused meanwhile, so that the copy is of one instant.
func (n *Node) SaveDisk() error {
	defer n.Pause()()
	return errors.Join(os.RemoveAll(n.path(".old")), copyDir(n.path(".old"), n.DataDir()))
}

func copyDir(to, from string) error {
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// Pause freezes the node and its store member until resume is called. Pauses may overlap.
func (n *Node) Pause() (resume func()) {
	resume = n.beginPause()
	n.current().awaitStopped()
	return resume
}

// beginPause only sends the signal. Threads run on until one of them has been scheduled to take it.
func (n *Node) beginPause() (resume func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.process
	n.stops++
	_ = p.signal(syscall.SIGSTOP) // a child of ours can always be signalled
	return sync.OnceFunc(func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.process != p {
			return
		}
		if n.stops--; n.stops == 0 {
			_ = p.signal(syscall.SIGCONT)
		}
	})
}

// Starve lets the node run for only a share of the time, until relieve is called.
func (n *Node) Starve(share float64) (relieve func()) {
	ctx, cancel := context.WithCancel(n.cluster.ctx)
	runs := time.Duration(share * float64(starvePeriod))
	var starving sync.WaitGroup
	starving.Go(func() {
		for ctx.Err() == nil {
			resume := n.beginPause()
			time.Sleep(starvePeriod - runs)
			resume()
			time.Sleep(runs)
		}
	})
	return func() {
		cancel()
		starving.Wait()
	}
}

// Peers lists the indexes of the other nodes.
func (n *Node) Peers() []int {
	var peers []int
	for _, other := range n.cluster.Nodes {
		if other != n {
			peers = append(peers, other.Index)
		}
	}
	return peers
}

// Routes lists the routes into the node from the given nodes or Clients, and out of it to them.
func (n *Node) Routes(others ...int) (in, out []Route) {
	for _, other := range others {
		in, out = append(in, Route{other, n.Index}), append(out, Route{n.Index, other})
	}
	return in, out
}

// Isolate cuts the node from all other nodes, in both directions.
func (n *Node) Isolate() (heal func()) {
	in, out := n.Routes(n.Peers()...)
	return n.cluster.Cut(append(in, out...)...)
}

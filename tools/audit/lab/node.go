package lab

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// The ports on which nodes talk to each other.
const (
	peerPort  = 7441
	storePort = 7442
)

// stopLimit is the default --drain-timeout, and time to exit.
const stopLimit = 35 * time.Second

// allShards is shared among the nodes, since even an idle shard takes some of the few cores.
const allShards = 6

// Node is one `brightrelay serve`.
type Node struct {
	Name, URL, LogFile string
	Address            netip.Addr
	EmbedsStore        bool

	args     []string
	data     string
	recorder *record.Recorder
	process  *os.Process
	exited   chan struct{}
	doomed   atomic.Bool
	// feed ends a starvation, and is nil without one.
	feed func()
}

// StartCluster makes keys in dir/keys and starts count nodes. The store is on the first few.
func StartCluster(network *Network, binary, dir string, count, inStore int, recorder *record.Recorder) ([]*Node, error) {
	var nodes []*Node
	var hosts, members []string
	for number := 1; number <= count; number++ {
		name := fmt.Sprintf("relay%d", number)
		address, err := network.addHost(name, number)
		if err != nil {
			return nil, err
		}
		embedsStore := number <= inStore
		nodes = append(nodes, &Node{
			Name: name, Address: address, URL: "https://" + netip.AddrPortFrom(address, 7440).String(), recorder: recorder,
			data: filepath.Join(dir, name), LogFile: filepath.Join(dir, name+".log"), EmbedsStore: embedsStore,
		})
		hosts = append(hosts, address.String())
		if embedsStore {
			members = append(members, name+"="+netip.AddrPortFrom(address, storePort).String())
		}
	}
	keys := filepath.Join(dir, "keys")
	if err := run(exec.Command(binary, "keys", keys, "--host", strings.Join(hosts, ","))); err != nil {
		return nil, err
	}
	for _, node := range nodes {
		node.args = []string{
			binary, "serve", "--name", node.Name, "--url", node.URL, "--keys", keys, "--data-dir", node.data,
			"--shards", strconv.Itoa(max(1, allShards/count)), "--store-members", strings.Join(members, ","),
		}
		if err := node.Start(Empty); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

// Start runs a stopped node.
func (n *Node) Start(disk Disk) error {
	if err := n.prepare(disk); err != nil {
		return err
	}
	log, err := os.OpenFile(n.LogFile, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	command := onHost(n.Name, n.args...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	// Through a pipe, so that Wait also waits for the node's store member, which holds it too.
	command.Stdout = struct{ io.Writer }{log}
	command.Stderr = command.Stdout
	if err := command.Start(); err != nil {
		return errors.Join(err, log.Close())
	}
	exited := make(chan struct{})
	n.process, n.exited = command.Process, exited
	n.doomed.Store(false)
	go func() {
		defer close(exited)
		defer log.Close()
		if err := command.Wait(); !n.doomed.Load() {
			n.recorder.Mishap("%s ended by itself: %v", n.Name, err)
		}
	}()
	return nil
}

// Stop sends a signal that ends the node, and waits for that. Its store member must end with it, unasked.
func (n *Node) Stop(signal syscall.Signal) {
	n.doomed.Store(true)
	_ = n.process.Signal(signal) // An early exit is already on record.
	n.Wake()
	select {
	case <-n.exited:
	case <-time.After(stopLimit):
		n.recorder.Mishap("%s still runs %v after the signal %q", n.Name, stopLimit, signal)
		n.Signal(syscall.SIGKILL)
		<-n.exited
	}
}

// Running reports whether the node has been started, and has not ended since.
func (n *Node) Running() bool {
	select {
	case <-n.exited:
		return false
	default:
		return true
	}
}

// AllowExit makes it no mishap if the node ends by itself.
func (n *Node) AllowExit() { n.doomed.Store(true) }

// Starve lets the node run for a share of the time, as a CPU quota would, in pauses too short to be taken for its death.
func (n *Node) Starve(percent int) {
	const period = 100 * time.Millisecond
	n.Wake()
	running := period * time.Duration(percent) / 100
	var fed atomic.Bool
	var starving sync.WaitGroup
	starving.Go(func() {
		for !fed.Load() {
			n.Signal(syscall.SIGSTOP)
			time.Sleep(period - running)
			n.Signal(syscall.SIGCONT)
			time.Sleep(running)
		}
	})
	n.feed = func() {
		fed.Store(true)
		starving.Wait()
	}
}

// Wake ends a pause or a starvation, of the node or of its store member.
func (n *Node) Wake() {
	if n.feed != nil {
		n.feed()
		n.feed = nil
	}
	n.Signal(syscall.SIGCONT)
}

// Pause stops the node and its store member until Wake.
func (n *Node) Pause() {
	if n.feed != nil {
		n.Wake()
	}
	n.Signal(syscall.SIGSTOP)
}

// Signal pauses or wakes the node and its store member.
func (n *Node) Signal(signal syscall.Signal) {
	_ = syscall.Kill(-n.process.Pid, signal) // An early exit is already on record.
}

package lab

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// The ports on which nodes talk to each other.
const (
	AnyPort   = 0
	PeerPort  = 7441
	StorePort = 7442
)

// Disk says what a node finds when it starts again.
type Disk string

// The disks that a node may come back with.
const (
	Kept  Disk = "kept"
	Old   Disk = "old"
	Empty Disk = "empty"
)

// Node is one `brightrelay serve`.
type Node struct {
	Name, URL, LogFile string
	Address            netip.Addr

	args     []string
	data     string
	recorder *record.Recorder
	process  *os.Process
	exited   chan struct{}
	doomed   atomic.Bool
}

// StartCluster makes keys in dir/keys and starts count nodes. The store is on three of them, or on five.
func StartCluster(network *Network, binary, dir string, count int, recorder *record.Recorder) ([]*Node, error) {
	var nodes []*Node
	var hosts, members []string
	for number := 1; number <= count; number++ {
		name := fmt.Sprintf("relay%d", number)
		address, err := network.addHost(name, number)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, &Node{
			Name: name, Address: address, URL: "https://" + netip.AddrPortFrom(address, 7440).String(), recorder: recorder,
			data: filepath.Join(dir, name), LogFile: filepath.Join(dir, name+".log"),
		})
		hosts = append(hosts, address.String())
		if number <= 3 || count == 5 {
			members = append(members, name+"="+netip.AddrPortFrom(address, StorePort).String())
		}
	}
	keys := filepath.Join(dir, "keys")
	if err := run(exec.Command(binary, "keys", keys, "--host", strings.Join(hosts, ","))); err != nil {
		return nil, err
	}
	for _, node := range nodes {
		node.args = []string{
			binary, "serve", "--name", node.Name, "--url", node.URL, "--keys", keys, "--data-dir", node.data,
			"--shards", "2", "--store-members", strings.Join(members, ","),
		}
		if err := node.Start(Empty); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

// Start runs a stopped node.
func (n *Node) Start(disk Disk) error {
	var err error
	switch disk {
	case Old:
		err = copyDir(n.data+".old", n.data)
	case Empty:
		err = errors.Join(os.RemoveAll(n.data), os.Mkdir(n.data, 0o700))
	}
	if err != nil {
		return err
	}
	log, err := os.OpenFile(n.LogFile, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := onHost(n.Name, n.args...)
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	n.process, n.exited = command.Process, exited
	n.doomed.Store(false)
	go func() {
		defer close(exited)
		if err := command.Wait(); !n.doomed.Load() {
			n.recorder.Mishap("%s ended by itself: %v", n.Name, err)
		}
	}()
	return nil
}

// Stop sends a signal that ends the node, and waits for that.
func (n *Node) Stop(signal syscall.Signal) {
	n.doomed.Store(true)
	n.Signal(signal)
	<-n.exited
}

// Signal pauses or wakes the node.
func (n *Node) Signal(signal syscall.Signal) {
	_ = n.process.Signal(signal) // An early exit is already on record.
}

// KeepOldDisk copies the disk of a stopped or paused node, for a later start with Old.
func (n *Node) KeepOldDisk() error { return copyDir(n.data, n.data+".old") }

func copyDir(from, to string) error {
	return errors.Join(os.RemoveAll(to), run(exec.Command("cp", "-a", "--sparse=always", from, to)))
}

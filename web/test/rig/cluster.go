package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/harness"
)

// readyWithin is far more than a node needs to start.
const readyWithin = time.Minute

// cluster is three nodes, and the faults that are in force.
type cluster struct {
	*harness.Cluster
	undo []func() error
}

// start answers as `brightrelay dev --json` does.
func (c *cluster) start(request struct{ Binary, Directory string }) (_ any, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), readyWithin)
	defer cancel()
	gates := filepath.Join(request.Directory, "gates")
	if err := os.MkdirAll(gates, 0o700); err != nil {
		return nil, err
	}
	config := harness.Config{Binary: request.Binary, Dir: request.Directory, Nodes: 3, Args: []string{"--link-gates", gates}}
	if c.Cluster, err = harness.Start(ctx, config); err != nil {
		return nil, err
	}
	var nodes []any
	for _, n := range c.Nodes {
		nodes = append(nodes, map[string]any{"id": n.Name, "url": n.URL, "pid": n.PID()})
	}
	return map[string]any{"api": c.Nodes[0].URL, "api_key": c.Keys.APIKeys[0], "link_gates": gates, "nodes": nodes}, nil
}

// fault returns when it began, in the milliseconds of Date.now.
func (c *cluster) fault(request struct{ Kind, Node string }) (any, error) {
	node := c.Named(request.Node)
	if node == nil {
		return nil, fmt.Errorf("no node is called %q", request.Node)
	}
	until := func(end func()) { c.undo = append(c.undo, func() error { end(); return nil }) }
	in, out := node.Routes(harness.Clients)
	began := time.Now().UnixMilli()
	switch request.Kind {
	case "kill":
		node.Kill()
		c.undo = append(c.undo, func() error { return node.Restart(harness.KeptDisk) })
	case "pause":
		until(node.Pause())
	case "cut-cluster":
		until(node.Isolate())
	case "cut-in":
		until(c.Cut(in...))
	case "cut-out":
		until(c.Cut(out...))
	case "cut-both":
		until(c.Cut(append(in, out...)...))
	case "drain":
		c.undo = append(c.undo, func() error { return drain(node, false) })
		return began, drain(node, true)
	default:
		return nil, fmt.Errorf("no fault is called %q", request.Kind)
	}
	return began, nil
}

func drain(node *harness.Node, on bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), readyWithin)
	defer cancel()
	return node.API().Drain(ctx, node.Name, on)
}

// heal ends every fault. If asked, it waits until all nodes are ready.
func (c *cluster) heal(request struct{ Wait bool }) (_ any, err error) {
	for _, undo := range c.undo {
		err = errors.Join(err, undo())
	}
	c.undo = nil
	if err != nil || !request.Wait {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), readyWithin)
	defer cancel()
	return nil, c.AwaitReady(ctx)
}

func (c *cluster) cutFromClients(url string) (up, down bool) {
	node := c.At(strings.TrimPrefix(url, "http://"))
	in, out := node.Routes(harness.Clients)
	return c.Blocked(in[0]), c.Blocked(out[0])
}

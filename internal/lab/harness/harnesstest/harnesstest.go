// Package harnesstest starts clusters of real processes for tests.
package harnesstest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/harness"
)

// startTimeout is far above the usual second, for a slow machine that runs other tests too.
const startTimeout = time.Minute

var binary string

// Main builds the program, unless `make test` has, and runs the tests. Call it from TestMain.
func Main(m *testing.M) {
	if dir := os.Getenv("BRIGHTRELAY_TEST_BIN"); dir != "" {
		binary = filepath.Join(dir, "brightrelay")
		m.Run()
		return
	}
	if err := buildAndRun(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func buildAndRun(m *testing.M) error {
	dir, err := os.MkdirTemp("", "brightrelay-test-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "brightrelay")
	build := exec.CommandContext(context.Background(), "go", "build", "-o", binary, "github.com/brightbay/brightrelay/cmd/brightrelay")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build brightrelay: %w\n%s", err, output)
	}
	m.Run()
	return nil
}

// Binary is the path of the program that Main built.
func Binary(t testing.TB) string {
	t.Helper()
	if binary == "" {
		t.Fatal("this package's TestMain must call harnesstest.Main")
	}
	return binary
}

// Start returns a ready cluster that ends with the test. If the test fails, or a
// node ends by itself, it shows the nodes' logs. The arguments go to every node.
func Start(t testing.TB, nodes int, args ...string) *harness.Cluster {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := harness.Start(ctx, harness.Config{Binary: Binary(t), Nodes: nodes, Args: args})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		defer cluster.Close()
		for _, n := range cluster.Nodes {
			if err := n.Crash(); err != nil {
				t.Error(err)
			} else if t.Failed() {
				t.Logf("The log of %s ends:\n%s", n.Name, n.LogTail())
			}
		}
	})
	return cluster
}

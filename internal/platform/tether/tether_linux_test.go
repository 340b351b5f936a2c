package tether

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"
)

// The test's own program plays the parent and the child. Both hold one pipe, which ends with the last of them.
func TestMain(m *testing.M) {
	switch role := os.Getenv("ROLE"); role {
	case "":
		m.Run()
	case "child":
		ended := Context().Done()
		fmt.Println("running")
		select {
		case <-ended:
		case <-time.After(30 * time.Second):
			fmt.Println("the child outlived its parent")
		}
	default:
		child := as("child")
		child.Stdout = os.Stdout
		if role == "Start" && Start(child) == nil || role == "HoldStdin" && HoldStdin(child) == nil && child.Start() == nil {
			_ = child.Wait()
		}
	}
}

func as(role string) *exec.Cmd {
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(os.Environ(), "ROLE="+role)
	return cmd
}

func TestAChildEndsWithAKilledParent(t *testing.T) {
	for _, way := range []string{"Start", "HoldStdin"} {
		parent := as(way)
		pipe, _ := parent.StdoutPipe()
		if err := parent.Start(); err != nil {
			t.Fatal(err)
		}
		output := bufio.NewReader(pipe)
		if _, err := output.ReadString('\n'); err != nil {
			t.Fatalf("with %s, no child ran: %v", way, err)
		}
		_ = parent.Process.Kill()
		if rest, _ := io.ReadAll(output); len(rest) > 0 {
			t.Errorf("with %s, %s", way, rest)
		}
		_ = parent.Wait()
	}
}

package apart

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

const roleVariable = "BRIGHTRELAY_TEST_INSIDE"

// Role is what this process was given by Again, or empty in the first.
func Role() string { return os.Getenv(roleVariable) }

// Again is this test in a process of its own.
func Again(t *testing.T, role string) *exec.Cmd {
	command := exec.Command("/proc/self/exe", "-test.v", "-test.timeout=5m", "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	command.Env = append(os.Environ(), roleVariable+"="+role, "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin", "GORACE=atexit_sleep_ms=0")
	return command
}

// InOwnNetwork runs this test again where it can reach no device of the host, and returns its output. It fails or skips if that run does.
func InOwnNetwork(t *testing.T) string {
	command := Again(t, "test")
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	output, err := command.CombinedOutput()
	switch {
	case command.ProcessState == nil:
		t.Skip("the kernel refuses a network namespace:", err)
	case err != nil:
		t.Fatalf("%v\n%s", err, output)
	case strings.Contains(string(output), "--- SKIP"):
		t.Skipf("%s", output)
	}
	return string(output)
}

package priority

import (
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"
)

func TestAProcessInheritsTheLeadOfTheThreadThatStartsIt(t *testing.T) {
	runtime.LockOSThread() // for good, so that the thread ends with the test
	childsNice := func() int {
		out, _ := exec.CommandContext(t.Context(), "nice").Output()
		nice, err := strconv.Atoi(strings.TrimSpace(string(out)))
		if err != nil {
			t.Fatal(err)
		}
		return nice
	}
	const nicest = 19
	before := childsNice()
	Enable()
	if _, err := Raise(-1); err != nil { // falling behind needs no privilege
		t.Fatal(err)
	}
	if after := childsNice(); after != min(before+1, nicest) {
		t.Errorf("its nice value went from %d to %d", before, after)
	}
}

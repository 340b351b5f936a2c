package udp

import (
	"os"
	"strings"
)

// Throwaway switches, each timed by itself for journal/fast-path.md.
var (
	tryBound, tryInPlace, tryDense    = trying("bound"), trying("inplace"), trying("dense")
	tryBypass, tryNoID, trySocketSend = trying("bypass"), trying("noid"), trying("socketsend")
)

func trying(name string) bool { return strings.Contains(os.Getenv("TRY"), name) }

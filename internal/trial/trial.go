package trial

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"time"
)

func Env(n string) uint32 { v, _ := strconv.ParseUint(os.Getenv(n), 0, 32); return uint32(v) }

var Vary, Force, Hold = Env("VARY"), Env("FORCE"), time.Duration(Env("HOLD")) * time.Millisecond
var Bits = Force
var Sys time.Duration
var out = func() *bufio.Writer { f, _ := os.Create(os.Getenv("TRIAL_LOG")); return bufio.NewWriter(f) }()
var at time.Duration

func On(bit uint) bool { return Bits>>bit&1 != 0 }

func Step(now time.Duration, cpu func() time.Duration, in, sent, messages uint64) {
	if Vary == 0 || now < at {
		return
	}
	at = now + Hold - 2*time.Millisecond
	fmt.Fprintln(out, Bits&Vary, int64(now), int64(cpu()), int64(Sys), in, sent, messages)
	Bits = Force | rand.Uint32()&Vary
}
var Lean bool

package bwe

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

var xs = map[string]float64{}

func init() {
	for _, s := range strings.Split(os.Getenv("X"), "+") {
		k, v, ok := strings.Cut(s, "=")
		xs[k] = 1
		if ok {
			xs[k], _ = strconv.ParseFloat(v, 64)
		}
	}
}
func X(s string) bool { return xs[s] != 0 }
func V(s string, d float64) float64 {
	if v, ok := xs[s]; ok {
		return v
	}
	return d
}

var ids = map[*Estimator]int{}
var lastT = map[*Estimator]time.Duration{}

func (e *Estimator) trace(now time.Duration, s Sender) {
	if !X("t") || s.Demand == 0 || ids[e] == 0 && s.Demand < 500000 {
		return
	}
	if ids[e] == 0 {
		ids[e] = len(ids) + 1
	}
	p := time.Duration(V("t", 1)) * ms
	if now/p == lastT[e] {
		return
	}
	lastT[e] = now / p
	f := ""
	for i, b := range []bool{e.congested, s.Paused, s.Slowed, e.crowd.onTrial(), e.crowd.known(now), e.fall.down(), e.Dipping(now), e.crowd.failedIn != 0} {
		if b {
			f += string("CPSTKFDx"[i])
		}
	}
	fmt.Fprintf(os.Stderr, "#%d %.1f est %.0f dem %.0f q %d rtt %d least %d clean %d loss %.2f runs %.2f trb %d floor %.0f thin %.0f lasted %d %s\n", ids[e], now.Seconds()-60, e.estimate/1000, s.Demand/1000, e.delay.queue/ms, s.RTT/ms, s.LeastRTT/ms, e.crowd.cleanRTT/ms, s.Loss, e.crowd.runs.Mean, e.crowd.trouble/ms, e.rival.floor/1000, e.thin/1000, e.rival.lasted/ms, f)
}

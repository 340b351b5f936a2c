package knob

import (
	"os"
	"strconv"
	"strings"
)

var m = map[string]float64{}

func init() {
	for _, s := range strings.Fields(os.Getenv("K")) {
		k, v, _ := strings.Cut(s, "=")
		m[k], _ = strconv.ParseFloat(v, 64)
	}
}
func F(k string, d float64) float64 {
	if v, ok := m[k]; ok {
		return v
	}
	return d
}
func On(k string) bool { return F(k, F("all", 1)) != 0 }

// Package trial switches each change by itself, for measuring.
package trial

import (
	"os"
	"slices"
	"strings"
)

// Set is given by the linker.
var Set = os.Getenv("TRIAL")

var on = strings.Split(Set, "+")

// On reports whether a change is switched on.
func On(name string) bool { return slices.Contains(on, name) }

// Package scenarios holds the scenario files that are built into the binary.
package scenarios

import "embed"

// Files has one NAME.yaml for each built-in scenario.
//
//go:embed *.yaml
var Files embed.FS

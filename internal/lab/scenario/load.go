package scenario

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/brightbay/brightrelay/scenarios"
)

// Load reads a file or, if there is none of that name, a built-in scenario.
func Load(name string) (*Scenario, error) {
	data, err := os.ReadFile(name)
	if err != nil {
		builtin, missing := scenarios.Files.ReadFile(strings.TrimSuffix(name, ".yaml") + ".yaml")
		if missing != nil {
			return nil, fmt.Errorf("%w (the built-in scenarios are %s)", err, strings.Join(Builtins(), ", "))
		}
		if errors.Is(err, fs.ErrPermission) {
			return nil, err
		}
		data = builtin
	}
	s, err := parseIn(data, filepath.Dir(name))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if s.Name == "" {
		s.Name = strings.TrimSuffix(filepath.Base(name), filepath.Ext(name))
	}
	return s, nil
}

// Builtins lists the scenarios that Load finds by name.
func Builtins() []string {
	names, _ := fs.Glob(scenarios.Files, "*.yaml") // the pattern is valid
	for i, name := range names {
		names[i] = strings.TrimSuffix(name, ".yaml")
	}
	return names
}

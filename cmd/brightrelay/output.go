package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/alecthomas/kong"
)

// outputFile is a path that a command writes last, so a mistake in it is caught first.
type outputFile string

func (f *outputFile) UnmarshalText(text []byte) error {
	if string(text) == "-" {
		return errors.New("name a file: standard output is not supported")
	}
	path := kong.ExpandPath(string(text))
	if dir, err := os.Stat(filepath.Dir(path)); err != nil || !dir.IsDir() {
		return fmt.Errorf("there is no directory %s", filepath.Dir(path))
	}
	if file, err := os.Stat(path); err == nil && file.IsDir() {
		return fmt.Errorf("%s is a directory", path)
	}
	*f = outputFile(path)
	return nil
}

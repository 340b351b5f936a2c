package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A bug's file names a test as a Go function, which an ellipsis may shorten, as a file, or as a file and part of a title.
var (
	namedFunction = regexp.MustCompile(`\b((?:Test|Fuzz|Benchmark)[A-Z]\w*)(…?)`)
	namedFile     = regexp.MustCompile(`(\w[\w./-]*(?:_test\.go|\.test\.js))(?:\x60[:,] "([^"]+)")?`)
	anyFunction   = regexp.MustCompile(`(?m)^func (\w+)\(`)
)

func TestEveryTestThatABugNamesExists(t *testing.T) {
	t.Chdir("../..")
	text := func(path string) string {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return string(data)
	}
	var files, functions []string
	err := filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case holdsNoTests(entry):
			return fs.SkipDir
		case strings.HasSuffix(path, "_test.go"), strings.HasSuffix(path, ".test.js"):
			files = append(files, path)
			for _, found := range anyFunction.FindAllStringSubmatch(text(path), -1) {
				functions = append(functions, found[1])
			}
		}
		return nil
	})
	bugs, _ := filepath.Glob("journal/bugs/*.md")
	if err != nil || len(bugs) == 0 {
		t.Fatalf("%d bugs were found: %v", len(bugs), err)
	}
	for _, bug := range bugs {
		for _, named := range namedFunction.FindAllStringSubmatch(text(bug), -1) {
			if !slices.ContainsFunc(functions, func(f string) bool { return f == named[1] || named[2] != "" && strings.HasPrefix(f, named[1]) }) {
				t.Errorf("%s: there is no %s", bug, named[0])
			}
		}
		for _, named := range namedFile.FindAllStringSubmatch(text(bug), -1) {
			if !slices.ContainsFunc(files, func(f string) bool {
				return strings.HasSuffix("/"+f, "/"+named[1]) && strings.Contains(text(f), named[2])
			}) {
				t.Errorf("%s: there is no %s", bug, named[0])
			}
		}
	}
}

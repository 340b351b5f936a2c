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

var (
	code         = regexp.MustCompile("(?s)```.*?```")
	link         = regexp.MustCompile(`\]\(([^)#: ]*)(?:#([^)]+))?\)`)
	heading      = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	notInAnchors = regexp.MustCompile(`[^\pL\pN _-]`)
)

func prose(path string) string {
	text, _ := os.ReadFile(path) // a directory has no headings
	return code.ReplaceAllString(string(text), "")
}

func anchors(path string) (all []string) {
	for _, found := range heading.FindAllStringSubmatch(prose(path), -1) {
		all = append(all, strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(found[1]), ""), " ", "-"))
	}
	return all
}

// A release's archive holds the whole tree, so this covers it too.
func TestEveryLinkOfTheManualLeadsSomewhere(t *testing.T) {
	links := 0
	must(t, filepath.WalkDir("../..", func(page string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{"node_modules", "journal", "bin", "dist", ".git"}, entry.Name()) {
			return filepath.SkipDir
		}
		if filepath.Ext(page) != ".md" {
			return err
		}
		for _, found := range link.FindAllStringSubmatch(prose(page), -1) {
			target, anchor := page, found[2]
			if links++; found[1] != "" {
				target = filepath.Join(filepath.Dir(page), found[1])
			}
			if _, err := os.Stat(target); err != nil || anchor != "" && !slices.Contains(anchors(target), anchor) {
				t.Errorf("%s: dead link %s", page, found[0])
			}
		}
		return err
	}))
	if links < 100 {
		t.Errorf("only %d links were found", links)
	}
}

package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestTheDeploymentFilesUseOnlySettingsThatTheirCommandsHave(t *testing.T) {
	parser, err := kong.New(&commands{}, options()...)
	if err != nil {
		t.Fatal(err)
	}
	for command, files := range map[string][]string{
		"serve":   {"kubernetes.yaml", "kubernetes-fast-path.yaml", "brightrelay.service"},
		"record":  {"kubernetes-recorder.yaml", "brightrelay-recorder.service"},
		"gateway": {"kubernetes-gateway.yaml", "brightrelay-gateway.service"},
	} {
		var known []string
		for _, flag := range parser.Model.Children[slices.IndexFunc(parser.Model.Children, func(n *kong.Node) bool { return n.Name == command })].Flags {
			known = append(append(known, flag.Envs...), "--"+flag.Name)
		}
		for _, file := range files {
			text, err := os.ReadFile(filepath.Join("../../deploy", file))
			if err != nil {
				t.Fatal(err)
			}
			settings := regexp.MustCompile(`(?m)^ *#.*$`).ReplaceAllString(string(text), "")
			for _, name := range regexp.MustCompile(`BRIGHTRELAY_\w+| --[a-z-]+`).FindAllString(settings, -1) {
				if !slices.Contains(known, strings.TrimSpace(name)) {
					t.Errorf("%s has %s, which %s lacks", file, name, command)
				}
			}
		}
	}
}

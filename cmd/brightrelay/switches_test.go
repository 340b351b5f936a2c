package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func parseLine(line string) (cli commands, err error) {
	_, err = kong.Must(&cli, options()...).Parse(strings.Fields(line))
	return cli, err
}

func TestASwitchMayBeOnOrOff(t *testing.T) {
	path := filepath.Join(t.TempDir(), "relay.yaml")
	must(t, os.WriteFile(path, []byte("pprof: off\nplain-http: on\n"), 0o600))
	serve := "serve --name a --url http://127.0.0.1:1 --keys k --config " + path
	for flag, want := range map[string]bool{"": false, "--pprof": true, "--pprof=true": true, "--pprof=off": false} {
		if cli, err := parseLine(serve + " " + flag); err != nil || cli.Serve.Pprof != want || !cli.Serve.PlainHTTP {
			t.Errorf("with %q: %+v, %v", flag, cli.Serve, err)
		}
	}
	if _, err := parseLine(serve + " --pprof=of"); err == nil {
		t.Error("a slip is taken")
	}
}

func TestATokenOfNoTimeIsRefused(t *testing.T) {
	for flag, want := range map[string]string{"": "<nil>", "--ttl=1s": "<nil>", "--ttl=0s": "above zero", "--ttl=-1h": "above zero"} {
		if _, err := parseLine("members token maths ann " + flag); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("with %q: %v", flag, err)
		}
	}
}

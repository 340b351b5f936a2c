package main

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
)

func TestALeadingZeroDoesNotChangeANumber(t *testing.T) {
	var cli commands
	parse := func(line string) error {
		_, err := kong.Must(&cli, options()...).Parse(strings.Fields(line))
		return err
	}
	must(t, parse("rooms budget maths --burst-bytes 0100000"))
	if got := *cli.Rooms.Budget.BurstBytes; got != 100000 {
		t.Errorf("the burst is %d", got)
	}
	path := filepath.Join(t.TempDir(), "relay.yaml")
	must(t, os.WriteFile(path, []byte("media-port: 07450\n"), 0o600))
	serve := "serve --name a --url http://127.0.0.1:1 --keys k --config " + path
	must(t, parse(serve+" --shards 010 --log-level warn"))
	if s := cli.Serve; s.MediaPort != 7450 || s.Shards != 10 || s.LogLevel != slog.LevelWarn || s.DrainTimeout != 30*time.Second {
		t.Errorf("the settings are %+v", s)
	}
	if parse(serve+" --media-port 70000") == nil {
		t.Error("a port of 70000 is taken")
	}
}

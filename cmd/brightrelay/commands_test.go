package main

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/recovery"
	"github.com/brightbay/brightrelay/internal/node"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestAFileThatCannotBeWrittenIsRefusedBeforeTheWork(t *testing.T) {
	dir := t.TempDir()
	for _, command := range []string{"sim lossy --json", "sim lossy --html", "bench lossy --save-part", "backup"} {
		for path, fits := range map[string]bool{filepath.Join(dir, "file"): true, filepath.Join(dir, "missing", "file"): false, dir: false} {
			if _, err := kong.Must(&commands{}).Parse(append(strings.Fields(command), path)); (err == nil) != fits {
				t.Errorf("%s %s: %v", command, path, err)
			}
		}
	}
}

func TestABackupIsPrivateEvenInPlaceOfAPublicFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rooms.json")
	if err := os.WriteFile(path, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	if err := (recovery.File[any]{Version: recovery.Version}).Write(path); err != nil {
		t.Fatal(err)
	}
	if _, _, err := recovery.Read(path); err != nil {
		t.Fatal(err)
	}
	if file, _ := os.Stat(path); file.Mode().Perm() != 0o600 {
		t.Errorf("the mode is %v", file.Mode())
	}
}

func TestABadRoomInABackupCostsOnlyItself(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rooms.json")
	rooms := []any{map[string]any{"v": 99, "id": "later"}, room.New("sound", time.Now()), room.New("a/b", time.Now())}
	if err := (recovery.File[any]{Version: recovery.Version, Rooms: rooms}).Write(path); err != nil {
		t.Fatal(err)
	}
	sound, unreadable, err := recovery.Read(path)
	if named := fmt.Sprint(unreadable); err != nil || len(sound.Rooms) != 1 || !strings.Contains(named, `"later"`) || !strings.Contains(named, `"a/b"`) {
		t.Errorf("got %v and %v; %v", sound, unreadable, err)
	}
}

func TestABackupDoesNotReplaceAPipe(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := (recovery.File[any]{}).Write(path); err == nil {
		t.Error("it was replaced")
	}
}

func TestBenchRefusesANodeThatIsNoURL(t *testing.T) {
	for nodes, fit := range map[string]bool{"https://a:7440,http://[::1]": true, "https://a:7440,b:7440": false, "https://": false} {
		_, err := kong.Must(&commands{}).Parse([]string{"bench", "lossy", "--api-key-file", os.Args[0], "--cluster", nodes})
		if (err == nil) != fit {
			t.Errorf("%s: %v", nodes, err)
		}
	}
}

func TestAClassroomLinkNamesEveryNode(t *testing.T) {
	token := api.Token{Token: "a.b-c_d", URLs: []string{"https://one.example:7440", "https://[::1]/relay"}}
	page, fragment, _ := strings.Cut(classroomLink(token), "/#")
	settings, err := url.ParseQuery(fragment)
	if err != nil || page != token.URLs[0] || settings.Get("token") != token.Token || !slices.Equal(settings["url"], token.URLs) {
		t.Errorf("the link is %s", classroomLink(token))
	}
}

func TestAVariableThatTheAdminCommandsReadDoesNotOverrideANodesOwnFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "relay.yaml")
	must(t, os.WriteFile(path, []byte("name: own\nurl: https://own\nkeys: /own"), 0o600))
	serve := func() node.Settings {
		var cli commands
		_, err := kong.Must(&cli).Parse([]string{"serve", "--config", path})
		must(t, err)
		return cli.Serve.Settings
	}
	own := serve()
	for field := range reflect.TypeFor[admin]().Fields() {
		if name := field.Tag.Get("env"); name != "" {
			t.Setenv(name, "other")
		}
	}
	if got := serve(); !reflect.DeepEqual(got, own) {
		t.Errorf("from an operator's shell: %+v", got)
	}
	t.Setenv("BRIGHTRELAY_NAME", "other")
	if got := serve(); got.URL != "other" || got.Keys != "other" {
		t.Errorf("where the environment describes the node: %+v", got)
	}
}

func TestADashIsNotTakenForAFilesName(t *testing.T) {
	if _, err := kong.Must(&commands{}).Parse([]string{"backup", "-"}); err == nil {
		t.Error("it was accepted")
	}
}

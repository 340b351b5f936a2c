package node

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/text/encoding/unicode"
)

const exampleFile = `# a comment
name: 010
url: https://relay.example.com:7440
keys: /keys
zone: file
capacity: 100
shards: 2
plain-http: true
drain_timeout: 5s
store-members:
  - a=10.0.0.1:7442
  - b=10.0.0.2:7442
`

func fileWith(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "relay.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestFlagsWinOverTheEnvironmentAndThatOverTheFile(t *testing.T) {
	t.Setenv("BRIGHTRELAY_CONFIG", fileWith(t, exampleFile))
	t.Setenv("BRIGHTRELAY_ZONE", "environment")
	t.Setenv("BRIGHTRELAY_CAPACITY", "200")
	s := must(parse("--capacity", "300"))
	if s.Capacity != 300 || s.Zone != "environment" || s.Shards != 2 || s.MediaPort != 7450 {
		t.Errorf("settings = %+v", s)
	}
	if s.Name != "010" || !s.PlainHTTP || s.DrainTimeout != 5*time.Second || len(s.StoreMembers) != 2 {
		t.Errorf("the file was read as %+v", s)
	}
}

func TestNoRoomExpiresUnlessTheOperatorAsks(t *testing.T) {
	for _, text := range []string{exampleFile, exampleFile + "room-expiry: 0\n"} {
		if s := must(parse("--config", fileWith(t, text))); s.RoomExpiry != 0 {
			t.Errorf("rooms expire after %v", s.RoomExpiry)
		}
	}
}

func TestAFileMeansTheSameHoweverItWasSaved(t *testing.T) {
	read := func(text string) Settings {
		s, err := parse("--config", fileWith(t, text))
		if err != nil {
			t.Errorf("%q: %v", text, err)
		}
		s.Config = ""
		return s
	}
	want := read(exampleFile)
	for name, text := range map[string]string{
		"CRLF":       strings.ReplaceAll(exampleFile, "\n", "\r\n"),
		"BOM":        "\ufeff" + exampleFile,
		"UTF-16":     must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(exampleFile)),
		"tabs":       strings.NewReplacer("  - ", "\t- ", ": ", ":\t").Replace(exampleFile),
		"rulers":     "---\n" + exampleFile + "---\n",
		"two rulers": "%YAML 1.2\n---\n--- # ours\n" + exampleFile + "...\n---\n",
		"a map":      strings.NewReplacer("- a=", "a: ", "- b=", "b: ").Replace(exampleFile),
		"quotes":     strings.NewReplacer("100", `"100"`, "5s", `'5s'`).Replace(exampleFile),
	} {
		if got := read(text); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestASettingThatAFileGivesTwiceIsRefused(t *testing.T) {
	for _, again := range []string{"drain-timeout", "drain_timeout"} {
		if _, err := parse("--config", fileWith(t, exampleFile+again+": 9s\n")); err == nil || !strings.Contains(err.Error(), again) {
			t.Errorf("with %s again: %v", again, err)
		}
	}
}

func TestAWrongSettingStopsTheStartAndIsNamed(t *testing.T) {
	s := newSite(t)
	base := []string{"--name", "a", "--url", "http://" + freeAddress(t), "--keys", s.keys.Dir, "--data-dir", t.TempDir(),
		"--peer-listen", freeAddress(t), "--store-listen", "127.0.0.1:0", "--media-port", "0"}
	for _, test := range []struct {
		named string
		args  []string
	}{
		{"--keys", []string{"--keys", t.TempDir()}},
		{"--name", []string{"--name", "two words"}},
		{"--url", []string{"--url", "relay.example.com"}},
		{"--url", []string{"--url", "http://127.0.0.1:99999", "--listen", "127.0.0.1:0"}},
		{"--turn-listen", []string{"--turn-advertise", "127.0.0.1:3478"}},
		{"--peer-advertise", []string{"--peer-advertise", "127.0.0.1:99999"}},
		{"---", []string{"--config", fileWith(t, "zone: a\n---\ncapacity: 5")}},
		{"line 4", []string{"--config", fileWith(t, "zone: a\n---\n---\ncapacity: 5")}},
		{"--plain-http", []string{"--listen", ":0"}},
		{"--tls-cert", []string{"--url", "https://127.0.0.1:1", "--tls-cert", "missing.crt", "--tls-key", "missing.key"}},
		{"--capacity", []string{"--capacity", "1"}},
		{"--media-advertise", []string{"--media-advertise", "0.0.0.0"}},
		{"--media-listen", []string{"--media-listen", "eth0"}},
		{"--peer-advertise", []string{"--peer-advertise", ":7441"}},
		{"--peer-listen", []string{"--peer-listen", "127.0.0.1"}},
		{"--data-dir", []string{"--data-dir", ""}},
		{"--store-members", []string{"--store-members", "a=127.0.0.1:1,b=127.0.0.1:2"}},
		{"--store-listen", []string{"--store-members", "b=127.0.0.1:1"}},
		{"--store-ca", []string{"--store-listen", "", "--store-endpoints", "etcd.invalid:2379"}},
		{"--store-members", []string{"--store-members", "a= 127.0.0.1:1"}},
		{"--log-level", []string{"--log-level", "loud"}},
		{`"capacty"`, []string{"--config", fileWith(t, "capacty: 5")}},
		{"--capacity", []string{"--config", fileWith(t, "capacity: many")}},
		{"--room-expiry", []string{"--config", fileWith(t, "room-expiry: 7")}},
		{`"webhook-url"`, []string{"--config", fileWith(t, "webhook-url: [http://127.0.0.1:1/a, http://127.0.0.1:1/b]")}},
		{`"region"`, []string{"--config", fileWith(t, "region:\n  webhook-url: http://127.0.0.1:1/")}},
		{`"fast-path"`, []string{"--config", fileWith(t, "fast-path:\n  zone: a")}},
		{"--data-dir", []string{"--data-dir", "s3://lessons/a"}},
		{`"zone"`, []string{"--config", fileWith(t, "zone: a\nzone: b")}},
	} {
		settings, err := parse(slices.Concat(base, test.args)...)
		if err == nil {
			stopped, cancel := context.WithCancel(t.Context())
			cancel()
			err = Run(stopped, settings)
		}
		if err == nil || !strings.Contains(err.Error(), test.named) {
			t.Errorf("%v: the error does not name %s: %v", test.args, test.named, err)
		}
	}
}

func TestAListMayHaveASpaceAfterEachComma(t *testing.T) {
	p := must(newPlan(t.Context(), must(parse("--name", "a", "--url", "http://127.0.0.1:1", "--keys", t.TempDir(),
		"--store-endpoints", "127.0.0.1:2, 127.0.0.1:3")), net.DefaultResolver.LookupNetIP))
	if !slices.Equal(p.StoreEndpoints, []string{"127.0.0.1:2", "127.0.0.1:3"}) {
		t.Errorf("got %q", p.StoreEndpoints)
	}
}

func TestEverySettingIsDocumented(t *testing.T) {
	page := string(must(os.ReadFile("../../docs/settings.md")))
	for _, flag := range must(kong.New(&Settings{})).Model.Flags {
		if flag.Name != "help" && flag.Name != "config" && !strings.Contains(page, "`"+flag.Name+"`") {
			t.Errorf("docs/settings.md lacks %s", flag.Name)
		}
	}
}

func FuzzParseSettings(f *testing.F) {
	f.Add([]byte(exampleFile))
	f.Add([]byte("a: {b: [c, 1.5]}\nd: &x e\nf: *x\ng: |\n  h\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		values, _ := parseSettings(data)
		for key, value := range values {
			if value.text == "" {
				t.Errorf("%q would override a default with nothing", key)
			}
		}
	})
}

func TestOffLeavesAFeatureOff(t *testing.T) {
	path := fileWith(t, "fast-path: off\nturn-listen: off\nturn-tls-listen: off\n")
	p := must(newPlan(t.Context(), must(parse("--name", "a", "--url", "http://127.0.0.1:1", "--keys", t.TempDir(), "--data-dir", t.TempDir(), "--config", path)), net.DefaultResolver.LookupNetIP))
	if len(p.FastPath) > 0 || p.TURNListen != "" || p.TURNTLSListen != "" {
		t.Errorf("the settings are %+v", p.Settings)
	}
}

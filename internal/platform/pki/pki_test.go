package pki

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/brightbay/brightrelay/internal/control/token"
)

func generate(t *testing.T, hosts ...string) *Keys {
	keys, err := Generate(t.TempDir(), hosts...)
	if err != nil {
		t.Fatal(err)
	}
	return keys
}

func TestOnlyTheClustersNodesGetThroughMutualTLS(t *testing.T) {
	ours, theirs := generate(t, "relay.example"), generate(t)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = ours.ServerTLS()
	server.StartTLS()
	defer server.Close()
	https, err := tls.LoadX509KeyPair(ours.Path(ServerCertFile), ours.Path(ServerKeyFile))
	if err != nil {
		t.Fatal(err)
	}
	for name, certificates := range map[string][]tls.Certificate{
		"a node": {ours.identity.Get().node}, "another cluster": {theirs.identity.Get().node}, "the HTTPS certificate": {https}, "none": nil,
	} {
		config := ours.ClientTLS()
		config.Certificates, config.GetClientCertificate = certificates, nil
		response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config}}).Get(server.URL)
		if err == nil {
			response.Body.Close()
		}
		if (err == nil) != (name == "a node") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestACertificateIsMadeOnlyForHostsThatAClientCanMatch(t *testing.T) {
	for _, host := range []string{"https://a.example", "a.example:7440", "a.example b.example", "bücher.example", "[::1]", ""} {
		if _, err := Generate(t.TempDir(), host); err == nil || !strings.Contains(err.Error(), "not a host") {
			t.Errorf("%q: %v", host, err)
		}
	}
	keys := generate(t, "a.example", " b.example", "*.c.example", "::1")
	https, err := tls.LoadX509KeyPair(keys.Path(ServerCertFile), keys.Path(ServerKeyFile))
	if err != nil {
		t.Fatal(err)
	}
	for _, host := range []string{"a.example", "b.example", "relay.c.example", "::1"} {
		if err := https.Leaf.VerifyHostname(host); err != nil {
			t.Error(err)
		}
	}
}

func TestKeysAreNeverOverwritten(t *testing.T) {
	keys := generate(t)
	if _, err := Generate(keys.Dir); err == nil {
		t.Error("a second Generate succeeded")
	}
	if again, err := Load(keys.Dir); err != nil || !bytes.Equal(again.Secret("a"), keys.Secret("a")) {
		t.Errorf("the keys changed: %v", err)
	}
}

func TestNodesOneRotationApartAcceptEachOthersTokens(t *testing.T) {
	generations := []*Keys{generate(t)}
	for range 2 {
		if err := RotateTokenKey(generations[0].Dir); err != nil {
			t.Fatal(err)
		}
		keys, err := Load(generations[0].Dir)
		if err != nil {
			t.Fatal(err)
		}
		generations = append(generations, keys)
	}
	for i, signer := range generations {
		text, _ := signer.Tokens.Sign(token.Claims{Expires: time.Now().Add(time.Hour)})
		for j, checker := range generations {
			if _, err := checker.Tokens.Verify(text, time.Now()); (err == nil) != (max(i-j, j-i) <= 1) {
				t.Errorf("signed by generation %d, checked by %d: %v", i, j, err)
			}
		}
	}
}

func TestKeyFilesAsEditorsSaveThem(t *testing.T) {
	keys := generate(t)
	key := strings.Repeat("k", token.MinKeyLength)
	utf16 := "\xff\xfe" + strings.Repeat("k\x00", token.MinKeyLength)
	for text, problem := range map[string]string{"\ufeff" + key + "\r\n\r\n": "", utf16: "", "\n": "empty", "password\n": "shorter"} {
		if err := os.WriteFile(keys.Path(APIKeyFile), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		loaded, err := Load(keys.Dir)
		if problem == "" && (err != nil || loaded.APIKeys[0] != key) || problem != "" && (err == nil || !strings.Contains(err.Error(), problem)) {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestACommentIsNoKey(t *testing.T) {
	path := generate(t).Path(APIKeyFile)
	old, key := strings.Repeat("o", token.MinKeyLength), strings.Repeat("k#", token.MinKeyLength)
	for text, want := range map[string]string{
		"#" + old + "\n" + key: key, " # " + old + "\r\n" + key: key, key + " # was " + old: key, "#" + old + "\r" + key: key, "#" + old: "",
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := ReadSecrets(path); strings.Join(got, " ") != want || (err != nil) != (want == "") {
			t.Errorf("%q: %q, %v", text, got, err)
		}
	}
}

func TestANoteBesideAKeyIsRefused(t *testing.T) {
	path := generate(t).Path(APIKeyFile)
	key, note := strings.Repeat("k", token.MinKeyLength), "https://tickets.example.com/browse/OPS-1234"
	for _, line := range []string{key + "  " + note, note + "\t" + key, key + " old", key + " " + note + " # two"} {
		if err := os.WriteFile(path, []byte("# keys\r\n"+line+"\r\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := ReadSecrets(path); err == nil || !strings.Contains(err.Error(), "line 2") || strings.Contains(err.Error(), key) {
			t.Errorf("%q: %q, %v", line, got, err)
		}
	}
}

func TestALineThatIsPlainlyNoKeyIsRefused(t *testing.T) {
	path, key := generate(t).Path(APIKeyFile), strings.Repeat("k", token.MinKeyLength)
	for line, refused := range map[string]bool{
		"https://tickets.example.com/browse/OPS-1234": true, strings.Repeat("-", 40): true, "//" + key: true, ";" + key: true,
		"\ufeff#" + key: true, "\ufeff" + key: true, key + "\u200b": true,
		"whsec_" + key + "//+=": false, "/" + key + ";:": false, "\xff" + key: false,
	} {
		if err := os.WriteFile(path, []byte(key+"\r"+line+"\r"), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := ReadSecrets(path); (err != nil) != refused || refused && (!strings.Contains(err.Error(), "line 2") || strings.Contains(err.Error(), key)) {
			t.Errorf("%q: %q, %v", line, got, err)
		}
	}
}

func TestADirectoryWithoutTheOptionalKeysLoadsAndCanBeGivenThem(t *testing.T) {
	made := generate(t)
	if err := errors.Join(os.Remove(made.Path(ReadOnlyKeyFile)), os.Remove(made.Path(WebhookKeyFile)), os.Chmod(made.Path(APIKeyFile), 0o640)); err != nil {
		t.Fatal(err)
	}
	if keys, err := Load(made.Dir); err != nil || keys.ReadOnlyKeys != nil || keys.WebhookKeys != nil {
		t.Fatalf("got %+v, %v", keys, err)
	}
	for _, want := range []int{2, 0} {
		if added, err := AddMissing(made.Dir); err != nil || len(added) != want {
			t.Fatalf("added %q, %v", added, err)
		}
	}
	keys, err := Load(made.Dir)
	if err != nil || len(keys.ReadOnlyKeys) != 1 || keys.APIKeys[0] != made.APIKeys[0] {
		t.Fatalf("got %+v, %v", keys, err)
	}
	if _, err := standardwebhooks.NewWebhook(keys.WebhookKeys[0]); err != nil {
		t.Error(err)
	}
	if info, err := os.Stat(made.Path(ReadOnlyKeyFile)); err != nil || info.Mode().Perm() != 0o640 {
		t.Errorf("the service's group cannot read the new file: %v, %v", info, err)
	}
	if _, err := AddMissing(t.TempDir()); err == nil {
		t.Error("keys were added to an empty directory")
	}
}

func TestReadOnlyKeysMayAllBeRevokedButNoneMayBeAFullKey(t *testing.T) {
	made := generate(t)
	for text, loads := range map[string]bool{"# nobody\r\n": true, made.APIKeys[0]: false} {
		if err := os.WriteFile(made.Path(ReadOnlyKeyFile), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(made.Dir); (err == nil) != loads {
			t.Errorf("%q: %v", text, err)
		}
	}
}

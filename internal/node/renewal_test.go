package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// install gives a key directory the contents of those files in others, one after another.
func install(t *testing.T, into *pki.Keys, files []string, from ...*pki.Keys) {
	for _, file := range files {
		var data []byte
		for _, keys := range from {
			data = append(data, must(os.ReadFile(keys.Path(file)))...)
		}
		if err := os.WriteFile(into.Path(file), data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAPIAndWebhookKeysChangeWithNoRestart(t *testing.T) {
	t.Parallel()
	s, next := newSite(t), newSite(t).keys
	signed := make(chan error, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		signed <- must(standardwebhooks.NewWebhook(next.WebhookKeys[0])).Verify(must(io.ReadAll(r.Body)), r.Header)
	}))
	defer receiver.Close()
	n := s.start("first", "--webhook-url", receiver.URL)
	install(t, s.keys, []string{pki.WebhookKeyFile, pki.ReadOnlyKeyFile, pki.APIKeyFile}, next)
	eventually(t, "the keys have not changed", func(ctx context.Context) error {
		for key, want := range map[string]api.Code{next.APIKeys[0]: "", next.ReadOnlyKeys[0]: "", s.keys.APIKeys[0]: api.CodeUnauthorized, s.keys.ReadOnlyKeys[0]: api.CodeUnauthorized} {
			if _, err := (&api.Client{URL: n.url, Key: key}).Relays(ctx); api.CodeOf(err) != want {
				return fmt.Errorf("got %v, want %q", err, want) //nolint:errorlint // it may be nil
			}
		}
		return nil
	})
	n.api.Key = next.APIKeys[0]
	eventually(t, "no event has the new signature", func(ctx context.Context) error {
		id := strings.ToLower(filepath.Base(t.TempDir()))
		enter(t, n.url, joinAs(makeRoom(t, n.api, id, "ann")["ann"]))
		if err := n.api.DeleteRoom(ctx, id); err != nil {
			return err
		}
		select {
		case err := <-signed:
			return err
		case <-ctx.Done():
			return errors.New("no event")
		}
	})
}

func TestANodeReachesAnExternalStoreOnceItsFilesAreRenewed(t *testing.T) {
	t.Parallel()
	s, address := newSite(t), freeAddress(t)
	theirs, ours := storetest.External(t, address), newSite(t).keys
	s.store = ""
	n := s.launch("first", "--store-endpoints", address,
		"--store-ca", ours.Path(pki.CAFile), "--store-cert", ours.Path(pki.NodeCertFile), "--store-key", ours.Path(pki.NodeKeyFile))
	eventually(t, "it has not started", func(context.Context) error {
		return expectStatus(s.http, n.url+"/readyz", http.StatusServiceUnavailable)
	})
	install(t, ours, []string{pki.CAFile, pki.NodeCertFile, pki.NodeKeyFile}, theirs)
	eventually(t, "it is not ready", func(context.Context) error { return expectStatus(s.http, n.url+"/readyz", http.StatusOK) })

	for name, end := range map[string]int64{
		"node": pki.Soonest(s.keys.NodeChain()).NotAfter.Unix(), "store-cert": theirs.NodeChain()[0].NotAfter.Unix(), "store-ca": theirs.NodeChain()[1].NotAfter.Unix(),
	} {
		if err := expectEnd(s.http, n.api, name, end); err != nil {
			t.Error(err)
		}
	}
}

func expectEnd(client *http.Client, node *api.Client, certificate string, end int64) error {
	request := must(http.NewRequestWithContext(context.Background(), http.MethodGet, node.URL+"/metrics", nil))
	request.Header.Set("Authorization", "Bearer "+node.Key)
	response := must(client.Do(request)) //nolint:bodyclose // it is, below
	defer response.Body.Close()
	served := strings.Split(string(must(io.ReadAll(response.Body))), "\n")
	if want := fmt.Sprintf("brightrelay_certificate_end_timestamp_seconds{certificate=%q} %g", certificate, float64(end)); !slices.Contains(served, want) {
		return fmt.Errorf("not served: %s", want)
	}
	return nil
}

func TestANodeShowsTheEndOfTheCertificateThatParentsGet(t *testing.T) {
	t.Parallel()
	s, recorder := newSite(t), httptest.NewTLSServer(http.NotFoundHandler())
	defer recorder.Close()
	n := s.start("first", "--link-url", recorder.URL)
	eventually(t, "there is no gauge", func(context.Context) error {
		return expectEnd(s.http, n.api, "link-url", recorder.Certificate().NotAfter.Unix())
	})
}

func TestAKeyIsRevokedWhileAnotherFileCannotBeUsed(t *testing.T) {
	t.Parallel()
	s, next := newSite(t), newSite(t).keys
	n := s.start("first")
	must(0, errors.Join(os.WriteFile(s.keys.Path(pki.ReadOnlyKeyFile), []byte("a note"), 0o600), os.WriteFile(s.keys.Path(pki.RecordingsKeyFile), []byte("a note"), 0o600)))
	install(t, s.keys, []string{pki.APIKeyFile}, next)
	eventually(t, "the deleted key still works", func(ctx context.Context) error {
		if _, err := n.api.Relays(ctx); api.CodeOf(err) != api.CodeUnauthorized {
			return fmt.Errorf("got %v", err) //nolint:errorlint // it may be nil
		}
		return nil
	})
	if _, err := (&api.Client{URL: n.url, Key: s.keys.ReadOnlyKeys[0]}).Relays(t.Context()); err != nil {
		t.Errorf("the key of the file that cannot be used: %v", err)
	}
}

package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/platform/fresh"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

// admin holds the flags of every command that calls a running cluster.
type admin struct {
	URL    string        `env:"BRIGHTRELAY_URL" default:"http://127.0.0.1:7440" help:"Any node, or several with commas between, to try in turn."`
	Keys   string        `env:"BRIGHTRELAY_KEYS" type:"path" placeholder:"DIR" help:"Take the API key and an authority to trust from this key directory."`
	APIKey string        `env:"BRIGHTRELAY_API_KEY" placeholder:"KEY" help:"The API key, in place of --keys."`
	Wait   time.Duration `default:"${wait=10s}" help:"Keep repeating a call that is pending or unavailable for this long."`
	JSON   bool          `help:"Print the answer, or the error, as JSON."`

	client *api.Client
	tls    *tls.Config
}

// hasKey is false if no cluster is to be called.
func (a *admin) hasKey() bool { return a.Keys != "" || a.APIKey != "" }

func (a *admin) connect() error {
	urls := strings.Split(strings.Join(strings.Fields(a.URL), ""), ",")
	if err := checkNodeURLs("--url", urls...); err != nil {
		return err
	}
	key := strings.TrimSpace(a.APIKey) // a secret's file ends in a newline
	if key == "" && a.APIKey != "" || strings.ContainsFunc(key, unicode.IsControl) {
		return errors.New("--api-key, or BRIGHTRELAY_API_KEY, must be one key on one line")
	}
	if !a.hasKey() {
		return errors.New("give --keys DIR or --api-key, or set BRIGHTRELAY_KEYS or BRIGHTRELAY_API_KEY")
	}
	if key == "" {
		keys, err := pki.ReadSecrets(filepath.Join(a.Keys, pki.APIKeyFile))
		if readOnly := filepath.Join(a.Keys, pki.ReadOnlyKeyFile); errors.Is(err, fs.ErrNotExist) {
			if keys, err = pki.ReadSecrets(readOnly); errors.Is(err, fs.ErrNotExist) {
				err = fmt.Errorf("--keys: %s has neither %s nor %s", a.Keys, pki.APIKeyFile, pki.ReadOnlyKeyFile)
			}
		}
		if err != nil {
			return err
		}
		key = keys[0]
	}
	a.tls = a.trust()
	a.client = &api.Client{URL: urls[0], Others: urls[1:], Key: key, HTTP: &http.Client{
		Transport: fresh.NewTransport(&http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: a.tls}, a.trust),
	}}
	return nil
}

func (a *admin) trust() *tls.Config {
	if a.Keys == "" {
		return pki.Trusting("")
	}
	return pki.Trusting(filepath.Join(a.Keys, pki.CAFile))
}

func checkNodeURLs(flag string, urls ...string) error {
	for _, text := range urls {
		if u, err := url.Parse(text); err != nil || u.Host == "" || u.Scheme != "https" && u.Scheme != "http" {
			return fmt.Errorf("%s: %q is not like https://relay1.example.com:7440", flag, text)
		}
	}
	return nil
}

// ask makes a call, and repeats it while the node says to. A lone node that cannot be
// reached is reported at once, since the likeliest cause is a wrong --url.
func ask[T any](a *admin, call func(context.Context, *api.Client) (T, error)) (T, error) {
	answer, err := askQuietly(a, call)
	return answer, a.report(err)
}

// askQuietly is ask for a refusal that need not be the command's last word.
func askQuietly[T any](a *admin, call func(context.Context, *api.Client) (T, error)) (answer T, err error) {
	if a.client == nil {
		if err := a.connect(); err != nil {
			return answer, err
		}
		a.client.Choose(context.Background())
	}
	var lone error
	err = a.client.Once(context.Background(), a.Wait, func(ctx context.Context) error {
		if answer, err = call(ctx, a.client); api.CodeOf(err) == "" && len(a.client.Others) == 0 {
			lone = err
			return nil
		}
		return err
	})
	return answer, cmp.Or(lone, err)
}

// report returns an error, after printing the API's refusal in it if JSON is wanted.
func (a *admin) report(err error) error {
	if refusal, ok := errors.AsType[*api.Error](err); ok && a.JSON {
		return errors.Join(err, json.NewEncoder(os.Stdout).Encode(refusal))
	}
	return err
}

// askAndShow is ask, and then show.
func askAndShow[T any](a *admin, call func(context.Context, *api.Client) (T, error), table func(io.Writer, T)) error {
	answer, err := ask(a, call)
	if err != nil {
		return err
	}
	return show(a, answer, table)
}

// order is askAndShow for a call that has no answer.
func order(a *admin, call func(context.Context, *api.Client) error, done string) error {
	return askAndShow(a,
		func(ctx context.Context, c *api.Client) (struct{}, error) { return struct{}{}, call(ctx, c) },
		func(w io.Writer, _ struct{}) { fmt.Fprintln(w, done) })
}

// show prints a value as JSON, or as a table whose columns are split by tabs.
func show[T any](a *admin, value T, table func(io.Writer, T)) error {
	if a.JSON {
		return json.NewEncoder(os.Stdout).Encode(value)
	}
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	table(w, value)
	return w.Flush()
}

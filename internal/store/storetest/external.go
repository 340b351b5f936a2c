package storetest

import (
	"os"
	"os/exec"
	"testing"

	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/platform/tether"
)

// External starts the etcd on PATH at a free address, with mutual TLS by the
// returned keys. Without an etcd it skips the test, except in CI.
func External(t testing.TB, address string) *pki.Keys {
	t.Helper()
	program, err := exec.LookPath("etcd")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("needs etcd on PATH; `make test` builds one")
	}
	keys, err := pki.Generate(t.TempDir(), "127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	etcd := exec.CommandContext(t.Context(), program, "--data-dir", "data", "--log-level", "error", "--logger", "zap",
		"--listen-peer-urls", "http://127.0.0.1:0", "--enable-grpc-gateway=false",
		"--listen-client-urls", "https://"+address, "--advertise-client-urls", "https://"+address,
		"--cert-file", keys.Path(pki.ServerCertFile), "--key-file", keys.Path(pki.ServerKeyFile),
		"--client-cert-auth", "--trusted-ca-file", keys.Path(pki.CAFile))
	etcd.Dir, etcd.Stderr = t.TempDir(), t.Output()
	if err := tether.Start(etcd); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = etcd.Wait() })
	return keys
}

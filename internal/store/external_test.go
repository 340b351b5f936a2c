package store_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/brightbay/brightrelay/internal/pki"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestExternalEtcdWithMutualTLS(t *testing.T) {
	t.Parallel()
	program, err := exec.LookPath("etcd")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("needs etcd on PATH, such as Debian's etcd-server")
	}
	must(t, err)
	keys, err := pki.Generate(t.TempDir())
	must(t, err)
	free := listen(t)
	address := free.Addr().String()
	must(t, free.Close())
	etcd := exec.CommandContext(t.Context(), program, "--data-dir", "data", "--log-level", "error", "--logger", "zap",
		"--listen-peer-urls", "http://127.0.0.1:0", "--enable-grpc-gateway=false",
		"--listen-client-urls", "https://"+address, "--advertise-client-urls", "https://"+address,
		"--cert-file", keys.Path(pki.NodeCertFile), "--key-file", keys.Path(pki.NodeKeyFile),
		"--client-cert-auth", "--trusted-ca-file", keys.Path(pki.CAFile))
	etcd.Dir, etcd.Stderr = t.TempDir(), t.Output()
	must(t, etcd.Start())
	t.Cleanup(func() { _ = etcd.Wait() })

	s, err := store.Open(store.Config{External: []string{address}, ExternalTLS: keys.ClientTLS()})
	must(t, err)
	t.Cleanup(s.Close)
	storetest.AwaitReady(t, s)
	testBehaviours(t, s)
	must(t, s.Sweep(t.Context()))
	if n, err := s.Receipts(t.Context()); n != 0 || err != nil {
		t.Errorf("%d receipts are left, %v", n, err)
	}
}

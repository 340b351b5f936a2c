package store_test

import (
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// The members that run on must accept the one that restarts, and dial it, under an authority that they did not start with.
func TestMembersChangeTheirAuthorityWithNoRestart(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 3)
	next, err := pki.Generate(t.TempDir())
	must(t, err)
	read := func(keys *pki.Keys, file string) []byte {
		data, err := os.ReadFile(keys.Path(file))
		must(t, err)
		return data
	}
	go c.Keys.FollowCertificates(t.Context(), slog.New(slog.DiscardHandler))
	for _, step := range []map[string][]byte{
		{pki.CAFile: slices.Concat(read(c.Keys, pki.CAFile), read(next, pki.CAFile))},
		{pki.NodeCertFile: read(next, pki.NodeCertFile), pki.NodeKeyFile: read(next, pki.NodeKeyFile)},
	} {
		for file, data := range step {
			must(t, os.WriteFile(c.Keys.Path(file), data, 0o600))
		}
		time.Sleep(3 * time.Second) // three times what each process needs
	}
	c.Stop(2)
	c.Start(2)
	c.AwaitReady()
}

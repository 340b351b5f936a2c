package store_test

import (
	"crypto/tls"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestExternalEtcdWithMutualTLS(t *testing.T) {
	t.Parallel()
	address, err := harness.ReservePort()
	must(t, err)
	keys := storetest.External(t, address.String())
	security := func() *tls.Config {
		return &tls.Config{RootCAs: keys.Authority(), GetClientCertificate: keys.ClientTLS().GetClientCertificate}
	}

	s, err := store.Open(store.Config{External: []string{address.String()}, ExternalTLS: security})
	must(t, err)
	t.Cleanup(s.Close)
	storetest.AwaitReady(t, s)
	testBehaviours(t, s)
	must(t, s.Sweep(t.Context()))
	if n, err := s.Receipts(t.Context()); n != 0 || err != nil {
		t.Errorf("%d receipts are left, %v", n, err)
	}
}

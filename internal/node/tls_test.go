package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/platform/pki"
)

func TestAChainThatIsCutShortIsNotTaken(t *testing.T) {
	keys := must(pki.Generate(filepath.Join(t.TempDir(), "keys"), "127.0.0.1"))
	leaf, authority := must(os.ReadFile(keys.Path(pki.ServerCertFile))), must(os.ReadFile(keys.Path(pki.CAFile)))
	load := func(second []byte) error {
		file := filepath.Join(t.TempDir(), "chain")
		if err := os.WriteFile(file, slices.Concat(leaf, second), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := pki.LoadChain(file, keys.Path(pki.ServerKeyFile))
		return err
	}
	for _, written := range []int{1, 20, len(authority) / 2, len(authority) - 3} {
		if load(authority[:written]) == nil {
			t.Errorf("taken with %d of the second certificate's %d bytes", written, len(authority))
		}
	}
	if load(slices.Concat(authority[:len(authority)/2], []byte("\n"), authority)) == nil {
		t.Error("taken with half of its middle certificate")
	}
	for _, stray := range []string{"\ufeff", " "} {
		file := filepath.Join(t.TempDir(), "chain")
		if err := os.WriteFile(file, slices.Concat(leaf, []byte(stray), authority, authority), 0o600); err != nil {
			t.Fatal(err)
		}
		if chain, err := pki.LoadChain(file, keys.Path(pki.ServerKeyFile)); len(chain.Certificate) != 3 {
			t.Errorf("with %q before the middle one: %d certificates, %v", stray, len(chain.Certificate), err)
		}
	}
	if err := load(append(authority, "\r\nRenewed in May\n"...)); err != nil {
		t.Error(err)
	}
}

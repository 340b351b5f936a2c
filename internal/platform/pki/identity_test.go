package pki

import (
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeTakesOnlyCertificatesThatItsPeersStillAccept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, first, next := generate(t), generate(t), generate(t)
		go node.FollowCertificates(t.Context(), slog.New(slog.DiscardHandler))
		install := func(authorities []*Keys, certificate *Keys) {
			files := map[string][]*Keys{CAFile: authorities, NodeCertFile: {certificate}, NodeKeyFile: {certificate}}
			for file, sources := range files {
				var data []byte
				for _, source := range sources {
					part, _ := os.ReadFile(source.Path(file))
					data = append(data, part...)
				}
				if err := os.WriteFile(node.Path(file), data, 0o600); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(time.Second)
		}
		shows := func(keys *Keys) bool { return node.NodeChain()[0].Equal(keys.NodeChain()[0]) }
		install([]*Keys{node, first}, node)
		install([]*Keys{node}, first)
		if install([]*Keys{first}, first); !shows(first) {
			t.Fatal("a renewal in three steps was not taken")
		}
		if install([]*Keys{next}, next); !shows(first) {
			t.Error("it took another authority's certificate in one step")
		}
		if install([]*Keys{first, next}, next); !shows(first) {
			t.Error("it took a certificate whose authority its peers may lack")
		}
	})
}

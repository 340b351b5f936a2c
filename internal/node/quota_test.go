package node

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestANodeThatStartsBesideAFullEtcdSaysSoAndJoinsOnceThereIsSpace(t *testing.T) {
	t.Parallel()
	s, address := newSite(t), freeAddress(t)
	keys := storetest.External(t, address)
	s.store = ""
	launch := func(name string) *local {
		return s.launch(name, "--store-endpoints", address,
			"--store-ca", keys.Path(pki.CAFile), "--store-cert", keys.Path(pki.NodeCertFile), "--store-key", keys.Path(pki.NodeKeyFile))
	}
	first := launch("first")
	eventually(t, "the first is not ready", func(context.Context) error { return expectStatus(s.http, first.url+"/readyz", http.StatusOK) })
	makeRoom(t, first.api, "maths", "ann")

	own := must(tls.LoadX509KeyPair(keys.Path(pki.NodeCertFile), keys.Path(pki.NodeKeyFile)))
	etcd := must(grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{RootCAs: keys.Authority(), Certificates: []tls.Certificate{own}}))))
	defer etcd.Close()
	alarm := func(action pb.AlarmRequest_AlarmAction) {
		eventually(t, "etcd takes no alarm", func(ctx context.Context) error {
			_, err := pb.NewMaintenanceClient(etcd).Alarm(ctx, &pb.AlarmRequest{Action: action, Alarm: pb.AlarmType_NOSPACE, MemberID: 1})
			return err
		})
	}
	alarm(pb.AlarmRequest_ACTIVATE)
	second := launch("second")
	eventually(t, "it does not name the quota", func(context.Context) error {
		response, err := s.http.Get(second.url + "/readyz")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if text, _ := io.ReadAll(response.Body); !strings.Contains(string(text), "quota") {
			return errors.New(string(text))
		}
		return nil
	})
	eventually(t, "it serves no read", func(ctx context.Context) error { _, err := second.api.Room(ctx, "maths"); return err })
	eventually(t, "it serves no backup", func(ctx context.Context) error {
		page, err := second.api.Backup(ctx, "")
		if err == nil && len(page.Rooms) != 1 {
			t.Errorf("its backup has %d rooms", len(page.Rooms))
		}
		return err
	})
	if _, err := second.api.Token(t.Context(), "maths", "ann", 0); err == nil {
		t.Error("it dates a token by a clock that no peer has confirmed")
	}
	alarm(pb.AlarmRequest_DEACTIVATE)
	eventually(t, "the second is not ready", func(context.Context) error { return expectStatus(s.http, second.url+"/readyz", http.StatusOK) })
}

package member

import (
	"context"
	"io"
	"net/http"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// impatientReader ends a stream that has brought nothing for stallTimeout, so that etcd dials again. Even an idle one brings a sign every 1.7 s.
//
// A reset is sent once, and a full link may drop it. The reader sends nothing, and so would keep its dead stream until TCP's
// keepalive, while the peer posted its messages four to a round trip.
type impatientReader struct{ http.RoundTripper }

// watchStreams must come before etcd starts. Its readers are dialling already, so it replaces them, as etcd does for a snapshot.
func watchStreams(etcd *etcdserver.EtcdServer) {
	transport := (*private[rafthttp.Transporter](etcd, "r", "transport")).(*rafthttp.Transport)
	transport.RemoveAllPeers()
	dialer := private[http.RoundTripper](transport, "streamRt")
	*dialer = impatientReader{*dialer}
	for _, other := range etcd.Cluster().Members() {
		if other.ID != etcd.MemberID() {
			transport.AddPeer(other.ID, other.PeerURLs)
		}
	}
}

func (r impatientReader) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(request.Context())
	response, err := r.RoundTripper.RoundTrip(request.WithContext(ctx))
	if err != nil {
		cancel()
		return nil, err
	}
	response.Body = watchedBody{progressReader{response.Body, time.AfterFunc(stallTimeout, cancel)}, response.Body, cancel}
	return response, nil
}

type watchedBody struct {
	io.Reader
	body   io.Closer
	cancel func()
}

func (b watchedBody) Close() error {
	defer b.cancel()
	return b.body.Close()
}

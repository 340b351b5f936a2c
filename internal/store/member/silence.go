package member

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// watchStreams must come before etcd starts. Its readers are dialling already, so it replaces them, as etcd does for a snapshot.
func watchStreams(etcd *etcdserver.EtcdServer, transport *rafthttp.Transport, security *tls.Config) {
	transport.RemoveAllPeers()
	streams, posts := private[http.RoundTripper](transport, "streamRt"), private[http.RoundTripper](transport, "pipelineRt")
	*streams, *posts = impatient(secured(*streams, security)), secured(*posts, security)
	for _, other := range etcd.Cluster().Members() {
		if other.ID != etcd.MemberID() {
			transport.AddPeer(other.ID, other.PeerURLs)
		}
	}
}

// secured replaces etcd's own settings for TLS, which read the authority only once.
func secured(etcds http.RoundTripper, security *tls.Config) *http.Transport {
	transport := etcds.(*http.Transport).Clone()
	transport.TLSClientConfig = security
	return transport
}

// impatient ends a stream that has brought nothing for stallTimeout, so that etcd dials again. Even an idle one brings a sign every 1.7 s.
//
// A reset is sent once, and a full link may drop it. The reader sends nothing, and so would keep its dead stream until TCP's
// keepalive, while the peer posted its messages four to a round trip.
func impatient(patient *http.Transport) *http.Transport {
	transport := patient.Clone()
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := patient.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return impatientConn{conn}, nil
	}
	return transport
}

// impatientConn lies beneath TLS and gzip, which hold back up to 32 kB. Above them, a slow stream would pass for a silent one.
type impatientConn struct{ net.Conn }

func (c impatientConn) Read(data []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(data)
}

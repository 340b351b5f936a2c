package cluster

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/rpc"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson"
)

// A trial: mirror calls by net/rpc on one kept connection. It has no check of the
// addressee, no way to notice a cut, and no fallback for the last release.

const streamPath = "/peer/v1/stream"

var streams sync.Map // by address

// Streamed serves the calls.
type Streamed struct{ c *Cluster }

// Mirror is onMirror.
func (s Streamed) Mirror(body []byte, reply *[]byte) error {
	var asked mirrorRequest
	if err := json.Unmarshal(body, &asked); err != nil {
		return err
	}
	hosted, err := s.c.onMirror(asked)
	if err == nil {
		*reply, err = json.Marshal(hosted)
	}
	return err
}

func (c *Cluster) streamHandler() http.Handler {
	server := rpc.NewServer()
	_ = server.Register(Streamed{c})
	return server
}

func (c *Cluster) dialStream(address string) (*rpc.Client, error) {
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: dialWithin}, "tcp", address, c.config.Keys.ClientTLS())
	if err != nil {
		return nil, err
	}
	_, _ = io.WriteString(conn, fmt.Sprintf("CONNECT %s HTTP/1.0\n\n", streamPath))
	_, err = http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodConnect})
	return rpc.NewClient(conn), err
}

func (c *Cluster) callOnStream(ctx context.Context, asked mirrorRequest) (hosted lesson.Hosted, err error) {
	address := ask(c, func(p *plan.Planner, _ time.Duration) string { r, _ := p.Relay(asked.To); return r.PeerAddr })
	dial, _ := streams.LoadOrStore(address, sync.OnceValues(func() (*rpc.Client, error) { return c.dialStream(address) }))
	client, err := dial.(func() (*rpc.Client, error))()
	if err != nil {
		streams.Delete(address)
		return hosted, err
	}
	body, _ := json.Marshal(asked)
	var reply []byte
	select {
	case done := <-client.Go("Streamed.Mirror", body, &reply, make(chan *rpc.Call, 1)).Done:
		if done.Error != nil {
			return hosted, done.Error
		}
		err = json.Unmarshal(reply, &hosted)
		return hosted, err
	case <-ctx.Done():
		return hosted, ctx.Err()
	}
}

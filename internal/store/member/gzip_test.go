package member

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

type countedWriter struct {
	http.ResponseWriter
	http.Flusher
	bytes *int
}

func (w countedWriter) Write(data []byte) (int, error) {
	*w.bytes += len(data)
	return w.ResponseWriter.Write(data)
}

// The client is etcd's own. It must get each message while the stream stays open.
func TestAStreamCarriesRepeatsInFewBytes(t *testing.T) {
	t.Parallel()
	messages := [][]byte{[]byte("a heartbeat"), bytes.Repeat([]byte(`{"id":"maths","owner":"n1","standby":"n2"}`), 1000), []byte("another")}
	received := make(chan struct{}, len(messages))
	m := &server{}
	m.streams.readers = map[net.Conn]string{}
	m.etcd.Store(&running{raft: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusOK)
		for _, message := range messages {
			_, _ = w.Write(message)
			w.(http.Flusher).Flush()
			<-received
		}
	})})
	var sent int
	port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		m.routes().ServeHTTP(countedWriter{w, w.(http.Flusher), &sent}, r)
	}))
	peer := http.Client{Transport: must(rafthttp.NewRoundTripper(transport.TLSInfo{}, time.Minute)), Timeout: time.Minute}
	stream, err := peer.Get(port.URL + streamPrefix + "msgapp/1")
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Body.Close()
	for _, want := range messages {
		got := make([]byte, len(want))
		if _, err := io.ReadFull(stream.Body, got); err != nil || !bytes.Equal(got, want) {
			t.Errorf("got %.20q, %v", got, err)
		}
		received <- struct{}{}
	}
	if port.Close(); sent > len(messages[1])/10 {
		t.Errorf("that took %d bytes", sent)
	}
}

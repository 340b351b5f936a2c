package member

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// fadingStream brings etcd's signs of life for a minute, and then nothing.
type fadingStream struct{}

func (fadingStream) RoundTrip(r *http.Request) (*http.Response, error) {
	body, peer := io.Pipe()
	context.AfterFunc(r.Context(), func() { peer.CloseWithError(context.Canceled) })
	go func() {
		for range time.Minute / (rafthttp.DefaultConnReadTimeout / 3) {
			time.Sleep(rafthttp.DefaultConnReadTimeout / 3)
			_, _ = peer.Write([]byte{0})
		}
	}()
	return &http.Response{Body: body}, nil
}

func TestAReaderLeavesAStreamOnlyOnceItHasFallenSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		stream, err := impatientReader{fadingStream{}}.RoundTrip(&http.Request{})
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Body.Close()
		_, err = io.ReadAll(stream.Body)
		if took := time.Since(began).Round(time.Second); err == nil || took != time.Minute+stallTimeout {
			t.Errorf("it ended after %v with %v", took, err)
		}
	})
}

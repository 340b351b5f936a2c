package member

import (
	"bufio"
	"compress/gzip"
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// slowLink carries a kilobyte a second.
type slowLink struct{ to io.Writer }

func (l slowLink) Write(data []byte) (int, error) {
	for i := range data {
		time.Sleep(time.Millisecond)
		if _, err := l.to.Write(data[i : i+1]); err != nil {
			return i, err
		}
	}
	return len(data), nil
}

func grantStream(to io.Writer) *gzip.Writer {
	_, _ = io.WriteString(to, "HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\n\r\n")
	return gzip.NewWriter(to)
}

func TestAReaderLeavesAStreamOnlyOnceItHasFallenSilent(t *testing.T) {
	for name, send := range map[string]func(to io.Writer) (bytes int64){
		"after a minute of signs of life": func(to io.Writer) (bytes int64) {
			stream := grantStream(to)
			for ; bytes < int64(time.Minute/(rafthttp.DefaultConnReadTimeout/3)); bytes++ {
				time.Sleep(rafthttp.DefaultConnReadTimeout / 3)
				_, _ = stream.Write([]byte{0})
				_ = stream.Flush()
			}
			return bytes
		},
		"after a large append on a slow link": func(to io.Writer) int64 {
			const size = 40_000
			stream := grantStream(slowLink{to})
			_, _ = io.CopyN(stream, rand.Reader, size)
			_ = stream.Flush()
			return size
		},
		"before it was granted": func(io.Writer) int64 { return 0 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				near, far := net.Pipe()
				defer far.Close()
				var sent, received int64
				fellSilent := make(chan time.Time, 1)
				go func() {
					_, _ = http.ReadRequest(bufio.NewReader(far))
					sent = send(far)
					fellSilent <- time.Now()
				}()
				dialer := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return near, nil }}
				stream, err := (&http.Client{Transport: impatient(dialer), Timeout: time.Hour}).Get("http://peer")
				if err == nil {
					defer stream.Body.Close()
					received, err = io.Copy(io.Discard, stream.Body)
				}
				if left := time.Since(<-fellSilent); err == nil || left != stallTimeout || received != sent {
					t.Errorf("it ended %v after the last byte, with %d of %d bytes and %v", left, received, sent, err)
				}
			})
		})
	}
}

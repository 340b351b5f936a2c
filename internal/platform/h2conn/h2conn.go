// Package h2conn carries a connection in one HTTP/2 request, so that it costs no handshake and no descriptor.
package h2conn

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"
)

// bufferBytes is small, since each connection holds its buffers while it is idle.
const bufferBytes = 4 << 10

// Dial makes the request, whose body it sets. It fails unless the server has accepted within a time. The connection ends with the request's context.
func Dial(client *http.Client, request *http.Request, within time.Duration) (net.Conn, error) {
	near, far := net.Pipe()
	ctx, cancel := context.WithCancel(request.Context())
	context.AfterFunc(ctx, func() { _ = far.Close() })
	request = request.WithContext(ctx)
	request.Body = io.NopCloser(far) // the client closes it once the server has finished, which may be before all is read
	late := time.AfterFunc(within, cancel)
	response, err := client.Do(request) //nolint:bodyclose // the copy below does
	if late.Stop(); err == nil && response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		err = errors.New(response.Status)
	}
	if err != nil {
		cancel()
		return nil, err
	}
	go func() {
		defer response.Body.Close()
		defer cancel()
		_, _ = io.CopyBuffer(far, response.Body, make([]byte, bufferBytes)) // either end sees it as the end
	}()
	return near, nil
}

// Accept hands over the connection of a request that Dial has made, and returns once that has ended.
func Accept(w http.ResponseWriter, r *http.Request, take func(net.Conn)) {
	near, far := net.Pipe()
	defer far.Close()
	control := http.NewResponseController(w)
	if control.Flush() != nil {
		return
	}
	go func() {
		defer far.Close()
		_, _ = io.CopyBuffer(far, r.Body, make([]byte, bufferBytes))
	}()
	take(near)
	for buffer := make([]byte, bufferBytes); ; {
		n, err := far.Read(buffer)
		if err == nil {
			_, err = w.Write(buffer[:n])
		}
		if err != nil || control.Flush() != nil {
			return
		}
	}
}

package cluster

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/pki"
)

// A listener whose queue is full drops each SYN, as a cut does.
func TestADialIntoACutEndsBeforeItIsDeepInBackOff(t *testing.T) {
	keys, err := pki.Generate(filepath.Join(t.TempDir(), "keys"))
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	raw, _ := listener.SyscallConn()
	_ = raw.Control(func(fd uintptr) { _ = syscall.Listen(int(fd), 0) })
	filler, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer filler.Close()

	ended := make(chan struct{}, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{ConnectDone: func(string, string, error) { ended <- struct{}{} }})
	call, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+listener.Addr().String(), nil)
	if _, err := newPeerClient(keys).Do(call); err == nil { //nolint:bodyclose // there is none
		t.Fatal("the call was answered")
	}
	select {
	case <-ended:
	case <-time.After(15 * time.Second):
		t.Error("the dial still holds one of the peer's connections")
	}
}

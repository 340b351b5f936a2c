package store_test

import (
	"cmp"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// jammer stands before ports. Once jammed, the connections that it has carry nothing more, as in TCP's back-off, but can still end.
type jammer struct {
	jams   atomic.Int32
	detour atomic.Pointer[string] // if set, where new connections go
}

func (j *jammer) before(t *testing.T, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", *cmp.Or(j.detour.Load(), &address))
			if err != nil {
				near.Close()
				continue
			}
			for from, to := range map[net.Conn]net.Conn{near: far, far: near} {
				go func() {
					_, _ = io.Copy(jammable{to, j, j.jams.Load()}, from)
					to.Close()
				}()
			}
		}
	}()
	return listener.Addr().String()
}

type jammable struct {
	io.Writer
	jammer *jammer
	opened int32
}

func (w jammable) Write(data []byte) (int, error) {
	if w.jammer.jams.Load() != w.opened {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

func TestMembersReplaceStreamsThatHaveFallenSilent(t *testing.T) {
	t.Parallel()
	var j jammer
	cluster := storetest.NewClusterBehind(t, 3, func(address string) string { return j.before(t, address) })
	j.jams.Add(1)
	storetest.AwaitReady(t, cluster.Client())
}

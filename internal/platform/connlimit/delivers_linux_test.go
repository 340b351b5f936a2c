package connlimit

import (
	"net"
	"testing"
	"time"
)

func TestAConnectionIsAbandonedOnceItsClientClosesItThoughItsBytesAreUnread(t *testing.T) {
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := New(tcp, 10)
	defer l.Close()
	client, err := net.Dial("tcp", tcp.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, _ := l.Accept()
	defer accepted.Close()
	if _, _ = client.Write([]byte("hello")); Abandoned(accepted) {
		t.Error("it is abandoned while its client waits")
	}
	_ = client.Close()
	for began := time.Now(); !Abandoned(accepted); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("it is never abandoned")
		}
	}
}

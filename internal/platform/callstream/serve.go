package callstream

import (
	"bufio"
	"net"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/stack"
)

// Serve answers a connection's calls, each on a goroutine of its own, until the connection fails. It then closes it.
func Serve(conn net.Conn, answer func(request []byte) (reply []byte)) {
	defer conn.Close()
	var writing sync.Mutex
	write := func(number uint64, body []byte) {
		writing.Lock()
		defer writing.Unlock()
		if _, err := conn.Write(appendFrame(make([]byte, 0, headerBytes+len(body)), number, body)); err != nil {
			_ = conn.Close()
		}
	}
	var renewed time.Time
	for from := bufio.NewReaderSize(conn, bufferBytes); ; {
		if now := time.Now(); now.Sub(renewed) > pingAfter {
			renewed = now
			_ = conn.SetDeadline(now.Add(abandonedAfter)) // if it is closed, the read fails
		}
		number, request, err := readFrame(from)
		switch {
		case err != nil:
			return
		case number == pingNumber:
			write(number, nil)
		default:
			go func() {
				stack.Grow()
				write(number, answer(request))
			}()
		}
	}
}

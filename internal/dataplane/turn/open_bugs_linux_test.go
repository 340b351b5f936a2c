package turn

import (
	"net"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

// preempted is a connection whose thread does not run until some time, just before its system call.
type preempted struct {
	net.Conn
	until time.Duration
}

func (h preempted) Write(b []byte) (int, error) {
	udp.SleepUntil(h.until)
	return h.Conn.Write(b)
}

func TestAResendThatIsHeldUpInItsWriteIsNotSent(t *testing.T) {
	_, conn := acceptOne(t)
	expires := udp.Now() + 400*time.Millisecond
	conn.Conn = preempted{conn.Conn, expires + 50*time.Millisecond}
	conn.serve(&tunnel.Leg{})
	conn.expect(tunnel.Limits{SendBy: expires, GoneBy: expires + time.Minute, Resend: true})
	knownbug.Tolerate(t, "resends-leave-late", func(t testing.TB) {
		if n, _ := conn.Write([]byte("late")); n > 0 {
			t.Errorf("it left %v late", udp.Now()-expires)
		}
	})
}

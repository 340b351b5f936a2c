package message

import (
	"slices"
	"testing"
	"time"
)

func TestAMessageThatIsPassedOnIsConfirmedOnlyOnceItIsRead(t *testing.T) {
	for _, failsOver := range []bool{false, true} {
		c := newClass(t, 2)
		sender, passer := c.members[0], c.members[1]
		var read uint64
		passer.Read = func() uint64 { return read }
		for range 3 {
			c.send(sender, 10)
		}
		for ; read <= 3; read++ {
			if c.run(time.Second); failsOver {
				c.failOver()
				c.run(time.Second)
			}
			if len(sender.outcomes) != int(read) || sender.outcomes[int(read)] != nil {
				t.Errorf("with failovers %t and %d read, the outcomes are %v", failsOver, read, sender.outcomes)
			}
		}
		if got := passer.got["m0"]; !slices.Equal(got, []int{1, 2, 3}) {
			t.Errorf("it was given %v", got)
		}
	}
}

package signal

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/token"
)

type complaints struct {
	Directory
	count int
}

func (c *complaints) Complained(string) { c.count++ }

func TestAMemberWhoseAddressChangedCannotBlameTheOwnerForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub, heeded := NewHub(Config{}), &complaints{}
		l := &lesson{hub: hub, id: "maths"}
		ann := &session{lesson: l, directory: heeded, claims: token.Claims{Member: "ann"}}
		bob := &session{lesson: l, directory: heeded, claims: token.Claims{Member: "bob"}}
		hub.lessons[l.id], l.sessions = l, []*session{ann, bob}

		hub.TellSilent(Silent{Strayed: map[string][]string{"maths": {"ann"}}})
		ann.pinged(7)
		if ann.complain(0, 0); heeded.count != 0 {
			t.Error("her complaint was heeded")
		}
		if bob.complain(0, 7); heeded.count != 1 {
			t.Error("another member's complaint was not heeded")
		}
		time.Sleep(strayedLasts)
		ann.pinged(8)
		if ann.complain(0, 7); heeded.count != 1 {
			t.Error("a complaint that TCP had held up was heeded")
		}
		if ann.complain(0, 8); heeded.count != 2 {
			t.Error("she is still not heeded once the owner has stopped excusing itself")
		}
	})
}

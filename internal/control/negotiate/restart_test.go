package negotiate

import (
	"errors"
	"testing"

	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

func TestOnlyTheAnswerThatIsAskedForMayRestartICE(t *testing.T) {
	c := (&rig{T: t}).enter("ann", track.Plain)
	c.agree(class)
	if c.AllowICERestart(); !c.OfferDue(class) {
		t.Fatal("no offer is due")
	}
	if c.Offer(class).SDP == "" || !c.AllowsICERestart() { // which is lost with its socket
		t.Fatal("the offer asks for no restart")
	}
	c.answer.ICE = transport.NewCredentials()
	if c.agree(class); c.ICE() != c.answer.ICE || c.OfferDue(class) {
		t.Errorf("the credentials are %v, and an offer is due: %v", c.ICE(), c.OfferDue(class))
	}
	c.answer.ICE = transport.NewCredentials()
	if err := c.try(class); !errors.Is(err, ErrAnswerChanged) {
		t.Error(err)
	}
}

package negotiate

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestAFreshLineNeverCarriesASecondEncoding(t *testing.T) {
	r := &rig{T: t}
	listener := r.join(Config{Member: "cat", Layout: usual, Features: protocol.Features{FreshLines: true, AV1: true, RED: true, Reports: true}})
	listener.agree(class)
	carried, visits := map[int]uint32{}, 0
	for ; visits < mostSeats; visits++ {
		visitor := r.enter(class[visits%2], track.Layout("microphone,camera,camera"))
		if listener.Outgrown(class) {
			break
		}
		listener.agree(class)
		for mid, slot := range listener.offer.Slots {
			if slot.SSRC != 0 && carried[mid] != 0 {
				t.Fatalf("visit %d has the m-line %d again", visits, mid)
			}
			carried[mid] += slot.SSRC
		}
		visitor.Leave()
		listener.agree(class)
	}
	if size := len(listener.message.SDP); visits != mostSeats/3 || 3*size > protocol.MaxMessageBytes*3/4 {
		t.Errorf("it is outgrown after %d visits, with an offer of %d bytes", visits, size)
	}
}

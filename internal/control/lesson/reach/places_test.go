package reach

import (
	"net/netip"
	"testing"
	"time"
)

func TestASchoolHasOneVoiceAmongThePlacesThatReportAQueue(t *testing.T) {
	home := func(i int) Address { return netip.AddrFrom4([4]byte{198, 18, byte(i), 1}).As16() }
	host := func(i int) Address { return netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}).As16() }
	desk := func(i int) Address { return Address{0: 0x20, 1: 0x01, 7: byte(i), 15: byte(i)} }
	pool := func(i int) Address { return netip.AddrFrom4([4]byte{203, 0, 113, byte(i)}).As16() }
	for i, c := range []struct {
		school, other    func(int) Address
		others           int
		queued, confined bool
		least, most      float64
	}{
		{desk, home, 40, false, true, 0.01, 0.05},
		{pool, home, 40, false, true, 0.01, 0.05},
		{pool, home, 1, false, true, 0, 0},
		{pool, home, 0, false, false, 0, 0},
		{desk, home, 40, true, false, 1, 1},
		{desk, host, 40, true, false, 1, 1},
		{desk, home, 10, true, false, 0, 0},
	} {
		var congestion Congestion
		for i := range 200 {
			congestion.Add(contactBehind(true), c.school(i))
			congestion.Add(contactBehind(true), Address{})
		}
		for i := range c.others {
			congestion.Add(contactBehind(c.queued), c.other(i))
		}
		share, now := congestion.QueuedPlaces(), time.Unix(1000, 0)
		congestion.EndTurn(now)
		congestion.Add(Contact{}, c.school(0)) // its queue eases for a moment
		congestion.EndTurn(now.Add(UnheardEvery))
		if share < c.least || share > c.most || congestion.Confined() != c.confined {
			t.Errorf("in case %d, the share is %.2f, and confined is %v", i, share, congestion.Confined())
		}
	}
}

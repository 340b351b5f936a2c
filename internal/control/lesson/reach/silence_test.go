package reach

import (
	"testing"
	"time"
)

func TestOnlyRepliesWithinOneSpellOfTheOwnersSilenceMakeAComplaint(t *testing.T) {
	var d Silences
	now, replies := time.Now(), uint64(100)
	spell := func(reports int, repliesEach uint64) (proven bool) {
		for range reports {
			now, replies = now.Add(UnheardEvery), replies+repliesEach
			proven = d.Proves(now, Contact{Replies: replies, SinceAny: unheardAfter}) || proven
		}
		now = now.Add(unheardAfter) // the least for which an owner that hears the client says nothing
		return proven
	}
	if spell(50, 0) {
		t.Error("the client's own outage blames the owner")
	}
	for range 10 {
		if spell(5, 1) {
			t.Fatal("short spells add up, though the standby missed the client too")
		}
	}
	if !spell(10, 1) {
		t.Error("400 ms in which only the standby is answered prove nothing")
	}
}

func TestTheOwnerGetsTimeToFollowAnAddressThatTheStandbyFollowedFirst(t *testing.T) {
	began := time.Now()
	for _, c := range []struct {
		lasted, sinceMove time.Duration
		awaits            bool
	}{
		{time.Second, 500 * time.Millisecond, true},
		{2 * time.Second, 500 * time.Millisecond, false},
		{500 * time.Millisecond, time.Second, false}, // the owner has heard it since
	} {
		var d Silences
		for now := began; now.Sub(began) < c.lasted; now = now.Add(UnheardEvery) {
			d.Proves(now, Contact{})
		}
		if d.AwaitsOwner(began.Add(c.lasted), c.sinceMove) != c.awaits {
			t.Errorf("%+v", c)
		}
	}
}

func TestAClientsOwnOutageIsNoComplaintThoughTheStandbyHearsItsEndFirst(t *testing.T) {
	for name, test := range map[string]struct {
		tunnelled bool
		// The standby is answered from back on, and the owner reports until ownerBack. Both count from its first report.
		back, ownerBack, provenBy time.Duration
	}{
		"it has to dial the owner again":      {false, 5750 * ms, 9000 * ms, 0},
		"and the owner is cut meanwhile":      {false, 5750 * ms, time.Minute, 12 * time.Second},
		"TURN repeats to the owner later":     {true, 720 * ms, 1450 * ms, 0},
		"after a short outage too":            {true, 280 * ms, 520 * ms, 0},
		"the owner is cut":                    {false, 200 * ms, time.Minute, 480 * ms},
		"the owner is cut from one with TURN": {true, 200 * ms, time.Minute, 1100 * ms},
	} {
		var d Silences
		var provenAt time.Duration
		began, contact := time.Now(), Contact{Tunnelled: test.tunnelled, SinceAny: time.Hour}
		for at := time.Duration(0); at < test.ownerBack && provenAt == 0; at += UnheardEvery {
			if at >= test.back {
				if contact.SinceAny, contact.Replies = 0, contact.Replies+1; test.tunnelled {
					contact.Replies = uint64(at / UnheardEvery) // it has held the earlier probes
				}
			}
			if d.Proves(began.Add(at), contact) {
				provenAt = at
			}
		}
		if provenAt > test.provenBy || provenAt == 0 && test.provenBy > 0 {
			t.Errorf("%s: proven after %v", name, provenAt)
		}
	}
}

package reach

import (
	"testing"
	"time"
)

func TestOnlyRepliesWithinOneOfTheOwnersSilencesMakeAComplaint(t *testing.T) {
	var w Witness
	now, contact := time.Now(), Contact{Replies: 100, SinceMove: time.Hour}
	silence := func(reports int, repliesEach uint64) (proven bool) {
		for range reports {
			now, contact.Replies = now.Add(UnheardEvery), contact.Replies+repliesEach
			_, is := w.Report(now, contact, nil)
			proven = proven || is
		}
		now = now.Add(unheardAfter) // the least for which an owner that hears the client says nothing
		return proven
	}
	if silence(50, 0) {
		t.Error("the client's own outage blames the owner")
	}
	for range 10 {
		if silence(5, 1) {
			t.Fatal("short silences add up, though nothing is known of the time between them")
		}
	}
	if !silence(10, 1) {
		t.Error("400 ms in which only the standby is answered prove nothing")
	}
}

func TestCopiesOfTheOwnersReportCountOnce(t *testing.T) {
	var w Witness
	now := time.Now()
	for _, step := range []struct {
		after  time.Duration
		counts bool
	}{{0, true}, {ms, false}, {UnheardEvery / 2, true}} {
		now = now.Add(step.after)
		if probe, _ := w.Report(now, Contact{}, nil); probe != step.counts {
			t.Errorf("%+v", step)
		}
	}
}

func TestTheOwnerGetsTimeToFollowAnAddressThatTheStandbyFollowedFirst(t *testing.T) {
	began := time.Now()
	for _, c := range []struct {
		movedAt, ownerBack time.Duration
		proven             bool
	}{
		{500 * ms, 1200 * ms, false},
		{500 * ms, 2 * time.Second, true},
		{-500 * ms, 500 * ms, true}, // the owner has heard it since
	} {
		var w Witness
		var owner *Count
		contact, proven := Contact{SinceMove: time.Hour}, false
		for at := time.Duration(0); at < c.ownerBack+time.Second && !proven; at += UnheardEvery {
			if at >= c.movedAt {
				contact.SinceMove, contact.Replies = at-c.movedAt, contact.Replies+1
			}
			if at >= c.ownerBack {
				owner = &Count{Replies: int(at / UnheardEvery)}
			}
			_, proven = w.Report(began.Add(at), contact, owner)
		}
		if proven != c.proven {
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
		var w Witness
		var provenAt time.Duration
		began, contact := time.Now(), Contact{Tunnelled: test.tunnelled, SinceAny: time.Hour, SinceMove: time.Hour}
		for at := time.Duration(0); at < test.ownerBack && provenAt == 0; at += UnheardEvery {
			if at >= test.back {
				if contact.SinceAny, contact.Replies = 0, contact.Replies+1; test.tunnelled {
					contact.Replies = uint64(at / UnheardEvery) // it has held the earlier probes
				}
			}
			if _, proven := w.Report(began.Add(at), contact, nil); proven {
				provenAt = at
			}
		}
		if provenAt > test.provenBy || provenAt == 0 && test.provenBy > 0 {
			t.Errorf("%s: proven after %v", name, provenAt)
		}
	}
}

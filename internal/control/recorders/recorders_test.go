package recorders

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const poll = 250 * time.Millisecond

func TestALessonGoesRoundUntilARecorderCanJoin(t *testing.T) {
	for _, order := range [][]string{{"deaf", "sound"}, {"sound", "deaf"}, {"deaf", "mute", "sound"}, {"deaf", "mute", "blind", "sound"}} {
		synctest.Test(t, func(t *testing.T) {
			var claims Claims
			lesson := []Lesson{{Room: "maths", Take: 1, LacksRecorder: true}}
			given := 0
			for round := range 200 {
				time.Sleep(poll)
				for _, recorder := range order {
					if recorder == "sound" && round < 100 || claims.Claim(recorder, 1, lesson) == nil {
						continue
					}
					if given++; recorder == "sound" {
						if waited := time.Duration(round-100) * poll; waited > claimLasts+poll || given < 5 {
							t.Errorf("%v: it waited %v, and the others had %d tries", order, waited, given-1)
						}
						return
					}
				}
			}
			t.Errorf("%v: the sound one never got the lesson", order)
		})
	}
}

func TestANewTakeIsOfferedOnceThoughARecorderHasStayed(t *testing.T) {
	var claims Claims
	var got []int
	for _, take := range []int64{1, 1, 2, 2, 1} {
		got = append(got, len(claims.Claim("one", 1, []Lesson{{Room: "maths", Take: take}})))
	}
	if !slices.Equal(got, []int{0, 0, 1, 0, 0}) {
		t.Error(got)
	}
}

func TestATakeIsHeldUntilItsRecorderLetsGoOrIsLongSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h Holdings
		holds := func(recorder string, unstored bool) {
			h.Report(recorder, apiclient.Holdings{Takes: []apiclient.HeldTake{{Room: recorder, Take: 7, Unstored: unstored}}})
		}
		want := func(when string, complete bool, unstored int, rooms ...string) {
			t.Helper()
			held := slices.DeleteFunc([]string{"dead", "spooling", "restarted"}, func(room string) bool { return !h.Held(room, 7) })
			if !slices.Equal(held, rooms) || h.Complete() != complete || h.Unstored() != unstored || h.Held("dead", 8) {
				t.Errorf("%s: %v are held, %d unstored, and complete is %v", when, held, h.Unstored(), h.Complete())
			}
		}
		pass := func(d time.Duration) {
			for range d / ReportEvery {
				time.Sleep(ReportEvery)
				h.Report("idle", apiclient.Holdings{Replaces: []string{"restarted"}})
			}
		}
		holds("dead", false)
		holds("spooling", true)
		holds("restarted", true)
		want("at first", false, 2, "dead", "spooling", "restarted")
		pass(goneAfter)
		want("after a restart", true, 1, "dead", "spooling")
		pass(ReportEvery)
		want("after a death", true, 1, "spooling")
		time.Sleep(time.Minute)
		pass(ReportEvery)
		want("after the relay's pause", false, 1, "spooling")
		pass(goneWithFilesAfter)
		want("in the end", true, 0)
	})
}

func TestATakeIsOverrunOnlyWhileItsRoomIsRecordedAsAnEarlierOne(t *testing.T) {
	live := func(take int64) apiclient.HeldTake { return apiclient.HeldTake{Room: "maths", Take: take, Live: true} }
	for _, c := range []struct {
		takes  []apiclient.HeldTake
		silent time.Duration
		want   bool
	}{
		{[]apiclient.HeldTake{live(1)}, ReportEvery, true},
		{[]apiclient.HeldTake{live(1)}, goneAfter / 2, false},
		{[]apiclient.HeldTake{live(1), live(2)}, 0, false},
		{[]apiclient.HeldTake{live(3)}, 0, false},
		{[]apiclient.HeldTake{live(0)}, 0, false},
		{[]apiclient.HeldTake{{Room: "maths", Take: 1, Unstored: true}}, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var h Holdings
			h.Report("one", apiclient.Holdings{Takes: c.takes})
			if time.Sleep(c.silent); h.Overrun("maths", 2) != c.want {
				t.Errorf("%+v went wrong", c)
			}
		})
	}
}

func TestADeadRecordersSpoolCountsUntilItIsOffTheListThoughTheRelayRestarts(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		listed := []room.Holder{{ID: "dead", Kind: room.RecorderSpool, Spooled: true}, {ID: "well", Kind: room.RecorderSpool}, {ID: "disk", Kind: room.RelayDisk}}
		var h Holdings
		expect := func(after time.Duration, unstored int, held bool) {
			t.Helper()
			time.Sleep(after)
			h.Report("well.1", apiclient.Holdings{})
			if h.Listed(listed); h.Unstored() != unstored || h.Held("maths", 7) != held {
				t.Errorf("%d are unstored, and the take is held: %t", h.Unstored(), h.Held("maths", 7))
			}
		}
		expect(0, 1, true)
		expect(14*time.Minute, 1, true)
		expect(24*time.Hour, 1, false)
		listed = listed[1:]
		expect(0, 0, false)
	})
}

func TestTheSpoolsThatVersion06SavedAreStillAwaited(t *testing.T) {
	synctest.Test(t, func(*testing.T) {
		var h Holdings
		h.Recall(map[string]Spool{"dead": {[]apiclient.HeldTake{{Room: "a", Take: 7, Unstored: true}}, time.Now()}})
		if time.Sleep(14 * time.Minute); h.Unstored() != 1 || !h.Held("a", 7) {
			t.Errorf("%d takes are unstored", h.Unstored())
		}
	})
}

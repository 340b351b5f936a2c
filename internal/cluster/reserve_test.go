package cluster

import (
	"testing"
	"time"
)

func TestReservationsFollowTheLatestRecordAndLapse(t *testing.T) {
	var rs reservations
	expect := func(when string, rooms, streams int) {
		t.Helper()
		if rs.rooms != rooms || rs.streams != streams {
			t.Errorf("%s: %d rooms with %d streams, want %d with %d", when, rs.rooms, rs.streams, rooms, streams)
		}
	}
	rs.put(0, reservation{"grows", 1, 2, time.Minute})
	rs.put(0, reservation{"grows", 3, 12, time.Minute})
	rs.put(0, reservation{"grows", 2, 6, time.Minute})
	expect("after notices out of order", 1, 12)
	rs.put(0, reservation{"deleted", 5, 0, time.Minute})
	rs.put(0, reservation{"deleted", 4, 2, time.Minute})
	expect("after a deletion overtook its creation", 1, 12)
	rs.put(time.Second, reservation{"later", 6, 2, time.Minute})
	rs.expire(time.Minute + time.Millisecond)
	expect("after a minute", 1, 2)
	rs.drop("later")
	if expect("at the end", 0, 0); len(rs.byRoom) > 0 {
		t.Errorf("it still holds %v", rs.byRoom)
	}
}

package hostclock

import (
	"testing"
	"time"
)

func TestUptimeAdvancesAndNoTimeServiceConfirmsAWrongTime(t *testing.T) {
	before := Up()
	time.Sleep(10 * time.Millisecond)
	if passed := Up().Since(before); passed < 10*time.Millisecond {
		t.Errorf("%v has passed since %+v", passed, before)
	}
	if Confirms(time.Now().Add(time.Hour)) {
		t.Error("a time that is an hour ahead is confirmed")
	}
}

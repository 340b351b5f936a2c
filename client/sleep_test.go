package client

import (
	"errors"
	"testing"
	"time"
)

func TestAClientThatSleepsThroughItsJoinEnds(t *testing.T) {
	c, err := New(Config{URLs: []string{"http://127.0.0.1:1"}, Token: "token"}, &systemNetwork{})
	if err != nil {
		t.Fatal(err)
	}
	c.Poll(Now())
	if c.Poll(Now() + time.Hour); !errors.Is(c.Err(), errSlept) {
		t.Errorf("it is %v, with the error %v", c.Status(), c.Err())
	}
}

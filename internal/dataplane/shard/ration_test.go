package shard

import (
	"slices"
	"testing"
	"time"
)

func TestARationedHandshakeSendsEachFlightWholeAndSeldom(t *testing.T) {
	var r ration
	sent := ""
	for now := time.Second; now < 2*time.Second; now += 100 * time.Millisecond {
		for i, datagram := range []byte("aaabbb") {
			if r.allowsFlight(now+time.Duration(i)*time.Millisecond, []byte{datagram}) {
				sent += string(datagram)
			}
		}
	}
	if sent != "abab" {
		t.Errorf("it sent %q", sent)
	}
}

func TestRationedRepliesAnswerTheFirstCheckAndFewOfItsRepeats(t *testing.T) {
	var r ration
	var replies []int64
	for now := time.Second; now < 2*time.Second; now += 50 * time.Millisecond {
		if r.allowsReply(now) {
			replies = append(replies, now.Milliseconds())
		}
	}
	if !slices.Equal(replies, []int64{1000, 1450, 1900}) {
		t.Errorf("it replied at %v ms", replies)
	}
}

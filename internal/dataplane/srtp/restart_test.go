package srtp

import (
	"errors"
	"testing"
)

func TestARestartedNumberingIsToldFromARecording(t *testing.T) {
	const first, end = 40_000, 90_000
	newStream := func() *Receiver {
		r := newReceiver()
		r.NoticeRestarts = true
		for index := uint64(first); index < end; index++ {
			if index%(3*markEvery) != 0 { // some are lost
				must(r.OpenRTP(nil, sealed(index)))
			}
		}
		return r
	}
	r := newStream()
	for index := uint64(first); index < end; index++ {
		if _, err := r.OpenRTP(nil, sealed(index)); errors.Is(err, ErrRestarted) {
			t.Fatalf("the recording of %d was taken for a restart", index)
		}
	}
	for _, from := range []uint64{end - 500, end - 1150, end - 20_000, end - 40_000, 30_000, end + 40_000, end + 60_000} {
		r, noticed := newStream(), false
		for index := from; index < from+2*markEvery && !noticed; index++ {
			header, _ := plainRTP(index)
			_, err := r.OpenRTP(nil, NewSender(key).SealRTP(nil, header, []byte("new"), index))
			noticed = errors.Is(err, ErrRestarted)
		}
		if !noticed {
			t.Errorf("a restart from %d went unnoticed", from)
		}
	}
}

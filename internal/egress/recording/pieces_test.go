package recording

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const farReads = 100 * time.Millisecond

// farVideo has pieces that each take farReads to read, and are full of their number.
func farVideo(count, missing int64, spare chan struct{}, reads *atomic.Int64) *pieces {
	return &pieces{index: index{Bytes: count * pieceBytes}, number: -1, spare: spare, read: func(number int64) ([]byte, error) {
		reads.Add(1)
		if time.Sleep(farReads); number == missing || number >= count {
			return nil, fs.ErrNotExist
		}
		return bytes.Repeat([]byte{byte(number)}, pieceBytes), nil
	}}
}

// take reads some pieces, with a pause after each, and returns the most spares that were in use.
func take(t *testing.T, p *pieces, from, until int64, pause time.Duration) (most int, err error) {
	got := make([]byte, pieceBytes)
	for number := from; number < until; number++ {
		if _, err := p.ReadAt(got, number*pieceBytes); err != nil {
			return most, err
		} else if bytes.Count(got, []byte{byte(number)}) != pieceBytes {
			t.Errorf("piece %d is another", number)
		}
		most = max(most, len(p.spare))
		time.Sleep(pause)
	}
	return most, nil
}

func TestAVideoIsReadAheadOnlyAsFarAsItsReaderWaits(t *testing.T) {
	for name, c := range map[string]struct {
		spares, mostSpares int
		from, until        int64
		pause, within      time.Duration
	}{
		"a download":      {sparePieces, mostAhead, 0, 60, time.Millisecond, 15 * farReads},
		"with few spares": {3, 3, 0, 30, time.Millisecond, 20 * farReads},
		"a player":        {sparePieces, 0, 0, 10, time.Second, 11 * time.Second},
		"a seek":          {sparePieces, 0, 7, 8, 0, farReads},
	} {
		synctest.Test(t, func(t *testing.T) {
			var reads atomic.Int64
			p, began := farVideo(60, -1, make(chan struct{}, c.spares), &reads), time.Now()
			most, err := take(t, p, c.from, c.until, c.pause)
			if took := time.Since(began); err != nil || took > c.within || most > c.mostSpares || reads.Load() > min(60, c.until-c.from+int64(c.mostSpares)) {
				t.Errorf("%s took %v, %d spares and %d reads: %v", name, took, most, reads.Load(), err)
			}
			p.close()
			if time.Sleep(2 * farReads); len(p.spare) > 0 {
				t.Errorf("%s kept %d spares", name, len(p.spare))
			}
		})
	}
}

func TestReadingAheadEndsAtAMissingPieceAndFollowsASeek(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := farVideo(30, 12, make(chan struct{}, sparePieces), &atomic.Int64{})
		must(take(t, p, 15, 22, 0))
		must(take(t, p, 0, 12, 0))
		if _, err := io.ReadAll(io.NewSectionReader(p, 12*pieceBytes, 1)); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("the missing piece gave %v", err)
		}
		must(take(t, p, 13, 20, 0))
		p.close()
		if time.Sleep(2 * farReads); len(p.spare) > 0 {
			t.Errorf("it kept %d spares", len(p.spare))
		}
	})
}

func TestADownloadThatWasPausedGetsNoFurtherPieceOfAnErasedVideo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := farVideo(30, -1, make(chan struct{}, sparePieces), &atomic.Int64{})
		if most := must(take(t, p, 0, 10, 0)); most == 0 {
			t.Fatal("nothing was read ahead")
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		p.read = func(int64) ([]byte, error) { return nil, fs.ErrNotExist }
		if _, err := take(t, p, 10, 11, 0); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("the next piece gave %v", err)
		}
	})
}

package recording

import (
	"io/fs"
	"time"
)

// mostAhead pieces are read ahead for one request, and sparePieces for all together.
const mostAhead, sparePieces = 8, 32

// A reader that is pauseAfter slower than the archive loses what was read ahead, since an erasure may have removed that meanwhile.
const pauseAfter = time.Second

// pieces is a stored video, for one goroutine.
type pieces struct {
	index
	read   func(number int64) ([]byte, error)
	number int64
	data   []byte // of that piece

	// spare has an entry for each piece that any request has read ahead. If it is nil, none is.
	spare  chan struct{}
	coming []chan piece // the next ones
	// Of the piece in hand, these say how many came before it in a row, how long the archive took, and when the reader got it.
	run   int64
	took  time.Duration
	given time.Time
}

type piece struct {
	data []byte
	err  error
	took time.Duration
}

func (p *pieces) ReadAt(into []byte, offset int64) (n int, err error) {
	for n < len(into) {
		at := offset + int64(n)
		if at/pieceBytes != p.number {
			if p.data, err = p.turnTo(at / pieceBytes); err != nil {
				p.number = -1
				return n, err
			}
			p.number = at / pieceBytes
		}
		if at%pieceBytes >= int64(len(p.data)) {
			return n, fs.ErrInvalid
		}
		n += copy(into[n:], p.data[at%pieceBytes:])
	}
	return n, nil
}

// turnTo keeps as many reads going as the reader's pace needs. So a seek or a slow player costs none.
func (p *pieces) turnTo(number int64) ([]byte, error) {
	if p.run++; p.number < 0 || number != p.number+1 || time.Since(p.given) > 2*p.took+pauseAfter {
		p.close()
		p.run = 0
	}
	var coming chan piece
	if len(p.coming) > 0 {
		coming, p.coming = p.coming[0], p.coming[1:]
	}
	p.readAhead(number+1, min(mostAhead, 2*p.run, int64(2*p.took/max(1, time.Since(p.given)))))
	var got piece
	if coming == nil {
		got = p.fetch(number)
	} else {
		got = <-coming
		<-p.spare
	}
	p.took, p.given = got.took, time.Now()
	return got.data, got.err
}

func (p *pieces) fetch(number int64) piece {
	began := time.Now()
	data, err := p.read(number)
	return piece{data, err, time.Since(began)}
}

// readAhead has so many pieces come from the first on, as far as there are spares.
func (p *pieces) readAhead(first, count int64) {
	for number := first + int64(len(p.coming)); number < first+count && number*pieceBytes < p.Bytes; number++ {
		select {
		case p.spare <- struct{}{}:
		default:
			return
		}
		done := make(chan piece, 1)
		p.coming = append(p.coming, done)
		go func() { done <- p.fetch(number) }()
	}
}

// close gives back the spares, each once its read has ended.
func (p *pieces) close() {
	for _, done := range p.coming {
		go func() {
			<-done
			<-p.spare
		}()
	}
	p.coming = nil
}

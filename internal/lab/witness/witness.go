// Package witness notes when SRTP packets enter and leave a relay's machine, by
// that machine's kernel. A load generator elsewhere can then tell a resend that
// left too late from one that the network held up. It keeps no packet's contents.
package witness

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/wait"
)

const (
	path = "/v1/sightings"
	// The log grows by a page of a megabyte, up to two gigabytes.
	pageSize, mostPages = 1 << 16, 1 << 11
	// maxQuestion is over half a million marks.
	maxQuestion = 16 << 20
)

var errFull = errors.New("its log is full")

// Mark tells an SRTP packet from all others: it is the end of its authentication tag.
// Only an exact repeat has the same.
type Mark uint64

// MarkOf takes a datagram that is at least an RTP header long.
func MarkOf(datagram []byte) Mark { return Mark(binary.BigEndian.Uint64(datagram[len(datagram)-8:])) }

// Sighting is when the first and the last copy of a packet passed, on the witness's clock.
type Sighting struct{ First, Last time.Duration }

// Testimony is a witness's answer.
type Testimony struct {
	// Watched is how long it has seen every packet.
	Watched time.Duration
	Seen    map[Mark]Sighting
}

type entry struct {
	mark Mark
	at   time.Duration
}

// Log is what a witness has seen. It serves Ask, and is safe for concurrent use.
type Log struct {
	mu    sync.Mutex
	began time.Time
	pages [][]entry
	// through is the time of day, since 1970, up to which the log has every packet.
	through time.Duration
	// blind says why a packet may be missing or mistimed. Such a log proves nothing.
	blind error
}

func (l *Log) add(mark Mark, at time.Duration) {
	if len(l.pages) == 0 || len(l.pages[len(l.pages)-1]) == pageSize {
		if len(l.pages) == mostPages {
			l.blind = errFull
			return
		}
		l.pages = append(l.pages, make([]entry, 0, pageSize))
	}
	page := &l.pages[len(l.pages)-1]
	*page = append(*page, entry{mark, at})
}

func timeOfDay() time.Duration { return time.Duration(time.Now().UnixNano()) }

// checkClock notices a step of the clock that the kernel stamps packets by.
func (l *Log) checkClock() {
	stepped := func() bool {
		now := time.Now()
		return (now.Sub(l.began) - now.Round(0).Sub(l.began)).Abs() > time.Millisecond
	}
	// Now reads two clocks, and may be preempted between them.
	if once := stepped(); once && stepped() {
		l.blind = errors.New("its clock was stepped")
	}
}

// upToNow waits until the log has caught up, or a repeat could pass for its first copy.
func (l *Log) upToNow(ctx context.Context) ([][]entry, error) {
	const every = 10 * time.Millisecond
	for now := timeOfDay(); wait.Sleep(ctx, every); {
		l.mu.Lock()
		pages, through, blind := slices.Clone(l.pages), l.through, l.blind // entries never change
		l.mu.Unlock()
		if blind != nil || through >= now {
			return pages, blind
		}
	}
	return nil, ctx.Err()
}

func (l *Log) testify(ctx context.Context, marks []Mark) (Testimony, error) {
	pages, err := l.upToNow(ctx)
	if err != nil {
		return Testimony{}, err
	}
	wanted := map[Mark]bool{}
	for _, mark := range marks {
		wanted[mark] = true
	}
	testimony := Testimony{Watched: time.Since(l.began), Seen: map[Mark]Sighting{}}
	for _, page := range pages {
		for _, e := range page {
			if !wanted[e.mark] {
				continue
			}
			s, again := testimony.Seen[e.mark]
			if !again {
				s = Sighting{e.at, e.at}
			}
			testimony.Seen[e.mark] = Sighting{min(s.First, e.at), max(s.Last, e.at)}
		}
	}
	return testimony, nil
}

// Handler answers Ask.
func (l *Log) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		var marks []Mark
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxQuestion)).Decode(&marks); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else if testimony, err := l.testify(r.Context(), marks); err != nil {
			http.Error(w, err.Error(), http.StatusGone)
		} else {
			_ = json.NewEncoder(w).Encode(testimony) // the caller sees a broken answer
		}
	})
	return mux
}

// Ask finds out when the witness at an address saw these packets.
func Ask(ctx context.Context, address string, marks []Mark) (testimony Testimony, err error) {
	question, err := json.Marshal(marks)
	if err != nil {
		return testimony, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+path, bytes.NewReader(question))
	if err != nil {
		return testimony, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return testimony, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		const enough = 200
		reason, _ := io.ReadAll(io.LimitReader(response.Body, enough))
		return testimony, fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(reason))
	}
	err = json.NewDecoder(response.Body).Decode(&testimony)
	return testimony, err
}

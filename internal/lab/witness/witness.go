// Package witness notes when SRTP packets enter and leave a relay's machine, by
// that machine's kernel. A load generator elsewhere can then tell the relay's
// faults from the network's loss and delay. It keeps no packet's contents.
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
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/wait"
)

const (
	path = "/v1/sightings"
	// The log grows by a page of 1.5 MB, up to 3 GB.
	pageSize, mostPages = 1 << 16, 1 << 11
	// maxQuestion is over half a million marks.
	maxQuestion = 16 << 20
	// StartPackets is how long a stream's start is watched. It is far above any
	// reordering, and far below the wrap of a sequence number.
	StartPackets = 1000
)

var errFull = errors.New("its log is full")

// Mark tells an SRTP packet from all others: it is the end of its authentication tag.
// Only an exact repeat has the same.
type Mark uint64

// MarkOf takes a datagram that is at least an RTP header long.
func MarkOf(datagram []byte) Mark { return Mark(binary.BigEndian.Uint64(datagram[len(datagram)-8:])) }

// Sighting is when the first and the last copy of a packet passed, on the witness's clock.
type Sighting struct {
	First, Last time.Duration
	// Lowest is the number at which the packet's SSRC began, on the way to the same address.
	Lowest uint16
}

// Start finds the lowest number with which a stream begins.
type Start struct {
	Lowest  uint16
	packets uint16
}

// Add reports whether a packet is the lowest so far.
func (s *Start) Add(seq uint16) (lowest bool) {
	if s.packets == StartPackets {
		return false
	}
	if lowest = s.packets == 0 || int16(seq-s.Lowest) < 0; lowest {
		s.Lowest = seq
	}
	s.packets++
	return lowest
}

// Testimony is a witness's answer.
type Testimony struct {
	// Watched is how long it had seen every packet when it was asked.
	Watched time.Duration
	Seen    map[Mark]Sighting
}

type entry struct {
	mark  Mark
	at    time.Duration
	start *Start
}

// stream is one SSRC on its way to one address.
type stream struct {
	to   netip.AddrPort
	ssrc uint32
}

// Log is what a witness has seen. It serves Ask, and is safe for concurrent use.
type Log struct {
	mu     sync.Mutex
	began  time.Time
	pages  [][]entry
	starts map[stream]*Start
	flows  map[flow]*turnStream
	// through is the time of day, since 1970, up to which the log has every packet.
	through time.Duration
	// blind says why a packet may be missing or mistimed. Such a log proves nothing.
	blind error
	// catchUp, if set, adds the packets that wait at a tap on the fast path.
	catchUp func()
}

// add takes an SRTP packet, whose header is in the clear.
func (l *Log) add(datagram []byte, to netip.AddrPort, at time.Duration) {
	if len(l.pages) == 0 || len(l.pages[len(l.pages)-1]) == pageSize {
		if len(l.pages) == mostPages {
			l.blind = errFull
			return
		}
		l.pages = append(l.pages, make([]entry, 0, pageSize))
	}
	if l.starts == nil {
		l.starts = map[stream]*Start{}
	}
	key := stream{to, binary.BigEndian.Uint32(datagram[8:])}
	start := l.starts[key]
	if start == nil {
		start = &Start{}
		l.starts[key] = start
	}
	start.Add(binary.BigEndian.Uint16(datagram[2:]))
	page := &l.pages[len(l.pages)-1]
	*page = append(*page, entry{MarkOf(datagram), at, start})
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
		if l.catchUp != nil {
			l.catchUp()
		}
		pages, through, blind := slices.Clone(l.pages), l.through, l.blind // entries never change
		l.mu.Unlock()
		if blind != nil || through >= now {
			return pages, blind
		}
	}
	return nil, ctx.Err()
}

// Testify says when it saw these packets.
func (l *Log) Testify(ctx context.Context, marks []Mark) (Testimony, error) {
	watched := time.Since(l.began)
	pages, err := l.upToNow(ctx)
	if err != nil {
		return Testimony{}, err
	}
	wanted := map[Mark]bool{}
	for _, mark := range marks {
		wanted[mark] = true
	}
	testimony := Testimony{Watched: watched, Seen: map[Mark]Sighting{}}
	for _, page := range pages {
		for _, e := range page {
			if !wanted[e.mark] {
				continue
			}
			s, again := testimony.Seen[e.mark]
			if !again {
				l.mu.Lock()
				s = Sighting{e.at, e.at, e.start.Lowest}
				l.mu.Unlock()
			}
			testimony.Seen[e.mark] = Sighting{min(s.First, e.at), max(s.Last, e.at), s.Lowest}
		}
	}
	return testimony, nil
}

// Times lists when each copy of every packet passed.
func (l *Log) Times(ctx context.Context) (map[Mark][]time.Duration, error) {
	pages, err := l.upToNow(ctx)
	if err != nil {
		return nil, err
	}
	times := map[Mark][]time.Duration{}
	for _, page := range pages {
		for _, e := range page {
			times[e.mark] = append(times[e.mark], e.at)
		}
	}
	return times, nil
}

// Handler answers Ask.
func (l *Log) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		var marks []Mark
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxQuestion)).Decode(&marks); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else if testimony, err := l.Testify(r.Context(), marks); err != nil {
			http.Error(w, err.Error(), http.StatusGone)
		} else {
			_ = json.NewEncoder(w).Encode(testimony) // the caller sees a broken answer
		}
	})
	return mux
}

// Ask finds out when the witness at an address saw these packets.
func Ask(ctx context.Context, address string, marks []Mark) (testimony Testimony, err error) {
	question, err := json.Marshal(slices.Compact(slices.Sorted(slices.Values(marks)))) // neighbouring resends share most of theirs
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

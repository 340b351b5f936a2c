package check

import (
	"slices"
	"time"
)

const (
	// memory is how long a packet is remembered at least. It outlasts any age
	// limit, and the pause of a relay that had a batch ready to send.
	memory = 10 * time.Second

	// keptRecords are remembered however old. That is minutes of thin media, which a full network can hold for so long.
	minRecords, keptRecords = 256, 2048
	// maxRecords is the most that 16-bit numbers can tell apart.
	maxRecords = 1 << 15
	// firstCycle keeps extended numbers above zero, which marks an empty record.
	firstCycle = 1 << 16
)

// record is what reached the relay under one sequence number.
type record struct {
	number int64
	// origin is where its age runs from: its arrival or, if sooner, that of any later packet.
	origin      time.Duration
	fingerprint uint64
	sentTo      uint64 // a bit for each member
}

// stream is the recent past of one published SSRC.
type stream struct {
	ssrc      uint32
	video     bool
	publisher *Member
	highest   int64
	forgotten int64    // the highest number whose record has made way
	records   []record // a ring; its length is a power of two
	// versions has the other fingerprints of a number that came with different
	// bytes, as when a resend carries a new send time.
	versions map[int64][]uint64
}

func (s *stream) slot(number int64) *record { return &s.records[int(number)&(len(s.records)-1)] }

func (s *stream) extend(seq uint16) int64 { return s.highest + int64(int16(seq-uint16(s.highest))) }

func (s *stream) find(seq uint16) *record {
	if number := s.extend(seq); s.records != nil && s.slot(number).number == number {
		return s.slot(number)
	}
	return nil
}

func (s *stream) arrived(at time.Duration, seq uint16, fingerprint uint64) {
	if s.records == nil {
		s.records, s.highest = make([]record, minRecords), firstCycle+int64(seq)
	}
	number := s.extend(seq)
	rec := s.find(seq)
	if rec == nil {
		rec = s.claim(at, number)
		*rec = record{number: number, origin: s.gapShownAt(at, number), fingerprint: fingerprint}
		s.highest = max(s.highest, number)
	} else if fingerprint != rec.fingerprint && !slices.Contains(s.versions[number], fingerprint) {
		if s.versions == nil {
			s.versions = map[int64][]uint64{}
		}
		s.versions[number] = append(s.versions[number], fingerprint)
	}
	s.backdate(at, number)
}

// claim frees the slot for a number, in a larger ring if its record is still needed.
func (s *stream) claim(at time.Duration, number int64) *record {
	for old := s.slot(number); old.number != 0; old = s.slot(number) {
		if at-old.origin > memory && len(s.records) >= keptRecords || len(s.records) == maxRecords {
			delete(s.versions, old.number)
			s.forgotten = max(s.forgotten, old.number)
			break
		}
		records := s.records
		s.records = make([]record, 2*len(records))
		for _, rec := range records {
			if rec.number != 0 {
				*s.slot(rec.number) = rec
			}
		}
	}
	return s.slot(number)
}

// gapShownAt needs only the next record, because origins never fall as numbers rise.
func (s *stream) gapShownAt(at time.Duration, number int64) time.Duration {
	for later := number + 1; later <= s.highest; later++ {
		if rec := s.slot(later); rec.number == later {
			return min(at, rec.origin)
		}
	}
	return at
}

// backdate keeps origins in order when a packet is reported after one that it overtook.
func (s *stream) backdate(at time.Duration, number int64) {
	for earlier := number; earlier > number-minRecords; earlier-- {
		rec := s.slot(earlier)
		if rec.number != earlier {
			continue
		}
		if rec.origin <= at && earlier < number {
			return
		}
		rec.origin = min(rec.origin, at)
	}
}

// choose makes another version of a packet the one that the relay kept, if the publisher sent it.
func (s *stream) choose(rec *record, fingerprint uint64) bool {
	versions := s.versions[rec.number]
	i := slices.Index(versions, fingerprint)
	if i >= 0 {
		versions[i], rec.fingerprint = rec.fingerprint, fingerprint
	}
	return i >= 0
}

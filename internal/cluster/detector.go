package cluster

import (
	"slices"
	"time"
)

const (
	pingEvery = 100 * time.Millisecond
	// doubtAfter is one missed ping. Witnesses are asked from then on, so that
	// their word is in by the time that it is needed.
	doubtAfter = 150 * time.Millisecond
	// deadAfter is three missed pings, by this node and by every witness.
	deadAfter = 350 * time.Millisecond
	// aloneAfter is how long a node without witnesses must reach the store, and
	// not the peer, before it believes that the fault is the peer's.
	aloneAfter = time.Second
	// stalledAfter is a gap in this node's own work that makes its view worthless.
	stalledAfter = 250 * time.Millisecond
	// watchFor is how long a peer is pinged after the last call to watch.
	watchFor = 500 * time.Millisecond
	// maxAsked keeps a ping within one datagram.
	maxAsked = 16
)

// verdict is what a node believes about a peer.
type verdict int

const (
	undecided verdict = iota // also for a peer that only others hear
	alive
	dead
)

// report is what a relay says about itself in each pong.
type report struct {
	// Stall is how long its slowest shard has made no progress.
	Stall time.Duration `json:"stall,omitempty"`
	// Storeless is how long it has gone without an answer from the store.
	Storeless time.Duration `json:"storeless,omitempty"`
	Draining  bool          `json:"draining,omitempty"`
	// Starved says that a shard runs too seldom to carry its calls.
	Starved bool `json:"starved,omitempty"`
	// Deaf says that it has stopped hearing most of its clients.
	Deaf bool `json:"deaf,omitempty"`
	// Shunned says that it was lately starved, or could not be reached by clients.
	Shunned bool `json:"shunned,omitempty"`
	// Reserved counts the streams that its rooms would have with every member
	// present. It takes new rooms up to Limit.
	Reserved int `json:"reserved"`
	Limit    int `json:"limit"`

	Rooms        int `json:"rooms"`
	StandbyRooms int `json:"standby_rooms"`
	People       int `json:"people"`
	Streams      int `json:"streams"`
}

// testimony is a witness's word on the peers that it was asked about.
type testimony struct {
	HeardAgo map[string]time.Duration `json:"heard_ago,omitempty"`
	Silent   []string                 `json:"silent,omitempty"`
}

// detector decides which peers are dead. It has no clock or socket. Times are
// durations since any origin more than a second before the first of them.
type detector struct {
	peers      map[string]*peer
	lastTick   time.Duration
	awakeSince time.Duration
	// The store has answered promptly every time from storeSince to storeAt.
	storeSince, storeAt time.Duration
}

type peer struct {
	watchedSince, watchedUntil time.Duration
	judgedUntil                time.Duration // witnesses are asked until then
	witnessUntil               time.Duration // it is asked about others until then
	// heard is when it was last known to forward, and steadySince starts the
	// unbroken run that ends there.
	heard, steadySince time.Duration
	vouched            time.Duration // when a witness last heard it
	confirmed          time.Duration // when a witness last found it silent
	report             report
}

func newDetector(now time.Duration) *detector {
	return &detector{peers: map[string]*peer{}, lastTick: now, awakeSince: now}
}

// watch has a peer pinged for a while, and reports whether it was not before.
func (d *detector) watch(now time.Duration, name string) (isNew bool) {
	p, known := d.peers[name]
	if !known {
		p = &peer{watchedSince: now}
		d.peers[name] = p
	}
	p.watchedUntil = now + watchFor
	return !known
}

// judge is watch for a peer whose death this node would act on.
func (d *detector) judge(now time.Duration, name string) (isNew bool) {
	isNew = d.watch(now, name)
	d.peers[name].judgedUntil = now + watchFor
	return isNew
}

// enlist is watch for a peer that is also asked about doubtful ones. A witness pings
// those too, so if every peer were one, the whole cluster would soon ping a relay that is slow.
func (d *detector) enlist(now time.Duration, name string) {
	d.watch(now, name)
	d.peers[name].witnessUntil = now + watchFor
}

func (d *detector) isWitness(now time.Duration, name string) bool {
	p := d.peers[name]
	return p != nil && now <= p.witnessUntil
}

// tick returns the peers to ping, and the doubtful ones to ask the witnesses about.
// Stall is that of this node's own shards.
func (d *detector) tick(now, stall time.Duration) (ping, about []string) {
	if now-d.lastTick > stalledAfter || stall > stalledAfter {
		d.awakeSince = now
	}
	d.lastTick = now
	for name, p := range d.peers {
		if now > p.watchedUntil {
			delete(d.peers, name)
			continue
		}
		ping = append(ping, name)
		if now <= p.judgedUntil && d.silence(now, name) >= doubtAfter && len(about) < maxAsked {
			about = append(about, name)
		}
	}
	return ping, about
}

// testify answers a peer's question, and starts watching those that it names.
func (d *detector) testify(now time.Duration, about []string) testimony {
	var t testimony
	for _, name := range about {
		d.watch(now, name)
		if ago := now - d.peers[name].heard; ago < deadAfter {
			if t.HeardAgo == nil {
				t.HeardAgo = map[string]time.Duration{}
			}
			t.HeardAgo[name] = ago
		}
		if d.silence(now, name) >= doubtAfter {
			t.Silent = append(t.Silent, name)
		}
	}
	return t
}

// pong takes a peer's answer.
func (d *detector) pong(now time.Duration, from string, r report, t testimony) {
	witness := d.peers[from]
	if witness == nil {
		return
	}
	if now-witness.heard > deadAfter {
		witness.steadySince = now
	}
	witness.heard, witness.report = max(witness.heard, now-r.Stall), r
	for name, ago := range t.HeardAgo {
		if p := d.peers[name]; p != nil {
			p.vouched = max(p.vouched, now-ago)
		}
	}
	// When a partition heals, everyone has just been silent to everyone else.
	if now-witness.steadySince < deadAfter {
		return
	}
	for name, p := range d.peers {
		if slices.Contains(t.Silent, name) {
			p.confirmed = now
		}
	}
}

// storeProbed notes whether the store has just answered promptly.
func (d *detector) storeProbed(now time.Duration, prompt bool) {
	switch {
	case !prompt:
		d.storeSince, d.storeAt = 0, 0
	case d.storeSince == 0:
		d.storeSince, d.storeAt = now, now
	default:
		d.storeAt = now
	}
}

// storeSteadyFor is how long the store has been answering promptly.
func (d *detector) storeSteadyFor() time.Duration { return d.storeAt - max(d.storeSince, d.awakeSince) }

// silence is how long this node has been awake and listening for a peer in vain.
func (d *detector) silence(now time.Duration, name string) time.Duration {
	p := d.peers[name]
	if p == nil || now-d.lastTick > stalledAfter {
		return 0
	}
	return now - max(p.heard, p.watchedSince, d.awakeSince)
}

func (d *detector) verdict(now time.Duration, name string) verdict {
	p := d.peers[name]
	if p == nil {
		return undecided
	}
	if now-p.heard < deadAfter {
		return alive
	}
	silence := min(d.silence(now, name), now-p.vouched)
	witnessed := now-p.confirmed < doubtAfter
	alone := d.storeAt-max(d.storeSince, now-silence) >= aloneAfter
	if silence >= deadAfter && (witnessed || alone) {
		return dead
	}
	return undecided
}

// reportOf returns a peer's latest report, if it is alive.
func (d *detector) reportOf(now time.Duration, name string) (report, bool) {
	if d.verdict(now, name) != alive {
		return report{}, false
	}
	return d.peers[name].report, true
}

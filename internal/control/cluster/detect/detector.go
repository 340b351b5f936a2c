// Package detect is the failure detector: it decides which peers are dead, from pings and
// from other peers' word. It has no clock or socket. Times are durations since any origin
// more than a minute before the first of them.
package detect

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

const (
	// TickEvery is how often Tick must be called.
	TickEvery = 25 * time.Millisecond
	// PingEvery is halved while a peer is in doubt.
	PingEvery = 100 * time.Millisecond
	// DoubtAfter is one missed ping. Witnesses are asked from then on, so that
	// their word is in by the time that it is needed.
	DoubtAfter = PingEvery + TickEvery
	// DeadAfter is four missed pings, by this node and by every witness.
	DeadAfter = 300 * time.Millisecond
	// StrainedDeadAfter replaces it unless both ends are calm. Heartbeats then queue behind other work or are lost, and a
	// wrong verdict would strain the standbys too. It leaves a real death half of its 3 s.
	StrainedDeadAfter = 1500 * time.Millisecond
	// searchesAfter is a little less than clients take to miss a relay's media.
	searchesAfter = 900 * time.Millisecond
	// aloneAfter is how long a node without witnesses must reach the store, and
	// not the peer, before it believes that the fault is the peer's.
	aloneAfter = time.Second
	// stalledAfter is a gap in this node's own work that makes its view worthless.
	stalledAfter = 200 * time.Millisecond
	// watchFor is how long a peer is pinged after the last call to Watch.
	watchFor = 500 * time.Millisecond
	// maxAsked keeps a ping within one datagram.
	maxAsked = 16
)

// Verdict is what a node believes about a peer.
type Verdict int

// A peer that only others hear is Undecided too.
const (
	Undecided Verdict = iota
	Alive
	Dead
)

// Testimony is a witness's word on the peers that it was asked about.
type Testimony struct {
	HeardAgo map[string]time.Duration `json:"heard_ago,omitempty"`
	Silent   []string                 `json:"silent,omitempty"`
}

// Detector is one node's view of its peers.
type Detector struct {
	peers              map[string]*peer
	byName             []*peer
	lastTick, lastPing time.Duration
	awakeSince         time.Duration
	lastStall          time.Duration
	strainedAt         time.Duration
	pingsPerPong       float64
	rounds             int               // of pings
	lately             [lateRounds]tally // by round
	// The store has answered promptly every time from storeSince to storeAt.
	storeSince, storeAt time.Duration
}

type peer struct {
	name                       string
	watchedSince, watchedUntil time.Duration
	judgedUntil                time.Duration // witnesses are asked until then
	witnessUntil               time.Duration // it is asked about others until then
	// heard is when it was last known to forward, and steadySince starts the
	// unbroken run that ends there.
	heard, steadySince time.Duration
	// unheardFor is its silence across this node's stalls, which has been short since regularSince.
	unheardFor, regularSince time.Duration

	vouched   time.Duration // when a witness last heard it
	confirmed time.Duration // when a witness last found it silent
	accused   time.Duration // when most clients last could not reach it
	missed    time.Duration // when its clients last said that they had lost its media
	report    Report
	loss      lossMeter
	delay     delayMeter
	struggles bool // no pong has come since its pings began to say so
	buried    bool // a witness has confirmed its long silence, and nobody has heard it since
}

func (p *peer) alive(now time.Duration) bool { return now-p.heard < DeadAfter }

// expected reports whether a sound node would hear this peer.
func (p *peer) expected(now time.Duration) bool {
	return !p.buried && now <= max(p.judgedUntil, p.witnessUntil)
}

// New returns a Detector that watches nobody.
func New() *Detector { return &Detector{peers: map[string]*peer{}} }

// Watch has a peer pinged for a while, and reports whether it was not before.
func (d *Detector) Watch(now time.Duration, name string) (isNew bool) {
	_, isNew = d.watch(now, name)
	return isNew
}

func (d *Detector) watch(now time.Duration, name string) (p *peer, isNew bool) {
	p, known := d.peers[name]
	if !known {
		p = &peer{name: name, watchedSince: now}
		place, _ := slices.BinarySearchFunc(d.byName, name, func(p *peer, name string) int { return strings.Compare(p.name, name) })
		d.peers[name], d.byName = p, slices.Insert(d.byName, place, p)
	}
	p.watchedUntil = now + watchFor
	return p, !known
}

// Judge is Watch for a peer whose death this node would act on.
func (d *Detector) Judge(now time.Duration, name string) (isNew bool) {
	p, isNew := d.watch(now, name)
	p.judgedUntil = now + watchFor
	return isNew
}

// Enlist is Watch for a peer that is also asked about doubtful ones. A witness pings
// those too, so if every peer were one, the whole cluster would soon ping a relay that is slow.
func (d *Detector) Enlist(now time.Duration, name string) {
	p, _ := d.watch(now, name)
	p.witnessUntil = now + watchFor
}

// Expect notes that a peer has started again, so that it should be heard.
func (d *Detector) Expect(name string) {
	if p := d.peers[name]; p != nil {
		p.buried, p.confirmed = false, 0
	}
}

// Ping is one to send.
type Ping struct {
	To    string
	About []string // the doubtful peers, if To is a witness
}

// Tick returns the pings that are due. Stall is that of this node's own shards.
func (d *Detector) Tick(now, stall time.Duration) (pings []Ping) {
	if d.listened(now-d.lastTick, stall); now-d.lastTick > stalledAfter || stall > stalledAfter {
		if d.awakeSince = now; d.lastTick != 0 {
			d.lastStall = now
		}
	}
	d.lastTick = now
	var doubtful []*peer
	interval := PingEvery
	for _, p := range d.byName {
		silence := d.silence(now, p)
		p.buried = now-max(p.heard, p.vouched) >= DeadAfter && (p.buried || silence >= aloneAfter && now-p.confirmed < DoubtAfter)
		// Witnesses are also asked about a witness that has gone, while there still are any.
		if now <= p.judgedUntil && silence >= DoubtAfter || p.expected(now) && silence >= aloneAfter {
			if doubtful = append(doubtful, p); silence < aloneAfter {
				interval = PingEvery / 2
			}
		}
	}
	if now-d.lastPing < interval-TickEvery/2 {
		return nil
	}
	d.lastPing = now
	d.byName = slices.DeleteFunc(d.byName, func(p *peer) bool {
		if now > p.watchedUntil {
			delete(d.peers, p.name)
		}
		return now > p.watchedUntil
	})
	// Relays that stopped long ago must not crowd out the one that has just died.
	slices.SortStableFunc(doubtful, func(a, b *peer) int { return cmp.Compare(b.heard, a.heard) })
	var about []string
	for _, p := range doubtful[:min(len(doubtful), maxAsked)] {
		about = append(about, p.name)
	}
	pings = make([]Ping, 0, len(d.byName))
	for _, p := range d.byName {
		p.loss.pinged()
		ping := Ping{To: p.name}
		if now <= p.witnessUntil {
			ping.About = about
		}
		pings = append(pings, ping)
	}
	d.rounds++
	if d.lately[d.rounds%lateRounds] = (tally{}); d.Queue(now) > 0 { // a full queue drops the end of each burst, which must not always be the same peers'
		first := d.rounds % len(pings)
		return slices.Concat(pings[first:], pings[:first])
	}
	return pings
}

// Watched lists the peers that are being pinged, by name.
func (d *Detector) Watched() []string {
	names := make([]string, len(d.byName))
	for i, p := range d.byName {
		names[i] = p.name
	}
	return names
}

// Testify answers a peer's question, and starts watching those that it names.
func (d *Detector) Testify(now time.Duration, about []string) Testimony {
	var t Testimony
	for _, name := range about {
		d.Watch(now, name)
		if ago := now - d.peers[name].heard; ago < DeadAfter {
			if t.HeardAgo == nil {
				t.HeardAgo = map[string]time.Duration{}
			}
			t.HeardAgo[name] = ago
		}
		if d.Silence(now, name) >= DoubtAfter {
			t.Silent = append(t.Silent, name)
		}
	}
	return t
}

// Pong takes a peer's answer.
func (d *Detector) Pong(now time.Duration, from string, r Report, t Testimony) {
	witness := d.peers[from]
	if witness == nil {
		return
	}
	if now-witness.heard > DeadAfter {
		witness.steadySince = now
	}
	if witness.unheardFor > StrainedDeadAfter/2 || witness.heard == 0 {
		witness.regularSince = now
	}
	witness.unheardFor = min(witness.unheardFor, r.Stall)
	d.notePong(witness)
	witness.delay.noteGap(now, d.silence(now, witness))
	witness.heard, witness.report, witness.struggles = max(witness.heard, now-r.Stall), r, false
	for name, ago := range t.HeardAgo {
		if p := d.peers[name]; p != nil {
			p.vouched = max(p.vouched, now-ago)
		}
	}
	for _, name := range t.Silent {
		if p := d.peers[name]; p != nil && d.believes(now, witness, p) {
			p.confirmed = now
		}
	}
}

// believes reports whether to take a witness's word that a peer is silent.
func (d *Detector) believes(now time.Duration, witness, p *peer) bool {
	since := witness.steadySince
	if d.outlastsStalls(now, p) {
		since = witness.regularSince
	}
	// When a partition heals, everyone has just been silent to everyone else.
	if now-since < DeadAfter {
		return false
	}
	// The queue that has held this pong up may be all that keeps the two from hearing a third.
	return !witness.delay.late() || min(d.silence(now, p), now-p.vouched) >= StrainedDeadAfter
}

// Accuse notes that most clients reach this node, and not the peer.
func (d *Detector) Accuse(now time.Duration, name string) {
	if p := d.peers[name]; p != nil {
		p.accused = now
	}
}

// StoreProbed notes whether the store has just answered promptly.
func (d *Detector) StoreProbed(now time.Duration, prompt bool) {
	switch {
	case !prompt:
		d.storeSince, d.storeAt = 0, 0
	case d.storeSince == 0:
		d.storeSince, d.storeAt = now, now
	default:
		d.storeAt = now
	}
}

// StoreSteadyFor is how long the store has been answering promptly.
func (d *Detector) StoreSteadyFor() time.Duration { return d.storeAt - max(d.storeSince, d.awakeSince) }

// LastStall is when this node last stood still, or zero.
func (d *Detector) LastStall() time.Duration { return d.lastStall }

// Silence is how long this node has been awake and listening for a peer in vain.
func (d *Detector) Silence(now time.Duration, name string) time.Duration {
	return d.silence(now, d.peers[name])
}

func (d *Detector) silence(now time.Duration, p *peer) time.Duration {
	var silence time.Duration
	if p != nil && now-d.lastTick <= stalledAfter {
		silence = now - max(p.heard, p.watchedSince, d.awakeSince)
	}
	if p != nil && d.outlastsStalls(now, p) {
		silence = max(silence, p.unheardFor)
	}
	return silence
}

// Overdue reports whether a peer has been silent for longer than its load explains. Others may still hear it.
func (d *Detector) Overdue(now time.Duration, name string) bool {
	p := d.peers[name]
	return p != nil && d.silence(now, p) >= d.deadAfter(now, p, true)
}

// deadAfter bears a shortage of CPU only until the peer's clients have lost its media for as long as its heartbeats, as in a death.
// A full network loses both by turns, and moving its rooms would fill the next. But heartbeats may go round its queue, and then need no more time.
func (d *Detector) deadAfter(now time.Duration, p *peer, patient bool) time.Duration {
	switch short := p.report.Saturated || patient && (p.report.Halting || now-d.strainedAt < DoubtAfter); {
	case p.delay.late() || p.struggles || short && p.missed-p.heard < searchesAfter:
		return StrainedDeadAfter
	case p.report.Congested:
		return max(gapsBorne*p.delay.longestGap, DeadAfter)
	default:
		return DeadAfter
	}
}

// Strained notes that this node may be losing heartbeats by its own fault. It must be repeated at each tick.
func (d *Detector) Strained(now time.Duration) { d.strainedAt = now }

// Missed notes that a peer's clients have lost its media.
func (d *Detector) Missed(now time.Duration, name string) {
	if p := d.peers[name]; p != nil {
		p.missed = now
	}
}

// HearsNobody reports whether all of several peers are silent, so that they may have found this node dead.
func (d *Detector) HearsNobody(now time.Duration) bool {
	return !slices.ContainsFunc(d.byName, func(p *peer) bool { return d.silence(now, p) < DeadAfter }) && d.expectsSeveral(now)
}

// DoubtsSeveral reports whether more than one peer has missed a ping.
func (d *Detector) DoubtsSeveral(now time.Duration) bool {
	doubtful := func(p *peer) bool { return d.silence(now, p) >= DoubtAfter }
	first := slices.IndexFunc(d.byName, doubtful)
	return first >= 0 && slices.ContainsFunc(d.byName[first+1:], doubtful)
}

func (d *Detector) expectsSeveral(now time.Duration) bool {
	count := 0
	for _, p := range d.byName {
		if p.expected(now) {
			count++
		}
	}
	return count > 1
}

// Unknown reports whether a peer has had no chance to answer.
func (d *Detector) Unknown(now time.Duration, name string) bool {
	p := d.peers[name]
	return p == nil || p.heard == 0 && d.Silence(now, name) < DoubtAfter
}

// Verdict judges a peer.
func (d *Detector) Verdict(now time.Duration, name string) Verdict { return d.verdict(now, name, true) }

// Suspects is a Dead verdict that allows no extra time for a peer's hitches, or for this node's strain. It is for what is cheap to get wrong, as an election is.
func (d *Detector) Suspects(now time.Duration, name string) bool {
	return d.verdict(now, name, false) == Dead
}

func (d *Detector) verdict(now time.Duration, name string, patient bool) Verdict {
	p := d.peers[name]
	if p == nil {
		return Undecided
	}
	if p.alive(now) {
		return Alive
	}
	silence := min(d.silence(now, p), now-p.vouched)
	witnessed := now-p.confirmed < DoubtAfter || d.outlastsStalls(now, p) && now-p.confirmed < pausedAfter
	// A node that hears none of several peers has more likely lost its heartbeats than they their lives.
	alone := d.storeAt-max(d.storeSince, now-silence) >= aloneAfter && (now-p.accused < DoubtAfter || !d.expectsSeveral(now))
	if silence >= d.deadAfter(now, p, patient) && (witnessed || alone) {
		return Dead
	}
	return Undecided
}

// HeardSince reports whether this node or a witness has heard a peer after a time.
func (d *Detector) HeardSince(since time.Duration, name string) bool {
	p := d.peers[name]
	return p != nil && max(p.heard, p.vouched) > since
}

// LastReport is what a peer last said, however long it has been silent since.
func (d *Detector) LastReport(name string) Report {
	if p := d.peers[name]; p != nil {
		return p.report
	}
	return Report{}
}

// ReportOf returns a peer's latest report, if it is alive.
func (d *Detector) ReportOf(now time.Duration, name string) (Report, bool) {
	if p := d.peers[name]; p != nil && p.alive(now) {
		return p.report, true
	}
	return Report{}, false
}

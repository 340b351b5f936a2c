package judge

import (
	"fmt"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

const ms = time.Millisecond

var (
	ann   = record.Person{Room: "r", Member: "ann", Since: 5 * ms}
	bob   = record.Person{Room: "r", Member: "bob", Since: 5 * ms}
	guest = record.Person{Room: "r", Member: "guest", Since: 5 * ms}
	tight = record.Value{Budget: record.Budget{Ratio: 0.5, Burst: 1000, MaxAgeMS: 400}}
	ample = record.Value{Budget: record.DefaultBudget}
)

// The sessions of lesson, by their place in the record.
const (
	annOld = iota
	bobOld
	annNew
	bobNew
	guestOld
)

// stream sends a 1,000-byte packet every 100 ms, and delivers and plays each.
func stream(from, to *record.Session, ssrc uint32, kind record.Kind, span record.Span) {
	for at, seq := span.From, uint16(0); at < span.To; at, seq = at+100*ms, seq+1 {
		packet := record.Packet{ID: record.ID{SSRC: ssrc, Seq: seq}, Began: at, At: at, Size: 1000, Kind: kind, StartsKey: seq == 0, Content: uint64(seq)}
		from.Sent = append(from.Sent, packet)
		packet.At += ms
		to.Received = append(to.Received, packet)
		to.Played = append(to.Played, record.Play{At: at + 20*ms, SSRC: ssrc, Kind: kind})
	}
}

// lesson is a faultless record: a guest is removed at 3 s, the relay dies at 5 s, and another plays from 6 s.
func lesson() *record.Record {
	measured := span(1000, 12000)
	r := &record.Record{
		Measured: measured,
		Stays:    []record.Stay{{Person: ann, Span: measured}, {Person: bob, Span: measured}},
		Sessions: []*record.Session{
			{Person: ann, Relay: "old"}, {Person: bob, Relay: "old"},
			{Person: ann, Relay: "new"}, {Person: bob, Relay: "new"}, {Person: guest, Relay: "old"},
		},
		Writes: []record.Write{
			{Room: "r", Key: record.BudgetKey, Value: ample, Began: 1 * ms, Acked: 2 * ms},
			{Room: "r", Key: "guest", Value: record.Value{Name: "G"}, Began: 1 * ms, Acked: 2 * ms},
			{Room: "r", Key: "guest", Began: 2900 * ms, Acked: 3000 * ms},
			{Room: "g", Key: "ghost", Value: record.Value{Name: "G"}, Began: 4000 * ms, GivenUp: true},
			{Room: "g", Key: "ghost", Began: 4300 * ms, Acked: 4400 * ms},
		},
		Held: []record.Held{
			{Span: record.Span{From: 5000 * ms, To: 6000 * ms}, Status: 503},
			{Span: record.Span{From: 5100 * ms, To: 6000 * ms}, Status: 201, Stored: true},
			{Span: record.Span{From: 3100 * ms, To: 6000 * ms}, Cut: true, Status: 201, Stored: true},
		},
		Refusals: []record.Refusal{{Person: guest, At: 2950 * ms, Code: "removed"}},
		Replays:  []record.Replay{{Person: guest, At: 3100 * ms}},
		Routes:   []record.Route{{Room: "r", Epoch: 1, Owner: "old"}, {At: 5500 * ms, Room: "r", Epoch: 2, Owner: "new"}},
		Faults:   []record.Fault{fault("old", 5000, 7000)},
		Scrapes:  []record.Scrape{{Relay: "old", LateNACKs: 1}},
	}
	for _, session := range r.Sessions {
		session.Opened = 10 * ms
	}
	read(r, 2000*ms, "G")
	readGhost(r, 4350*ms)
	ssrc := uint32(0)
	for _, pair := range [][2]int{{annOld, bobOld}, {bobOld, annOld}, {annNew, bobNew}, {bobNew, annNew}} {
		playing := span(1000, 5000)
		if pair[0] >= annNew {
			playing = span(6000, 12000)
		}
		for _, kind := range []record.Kind{record.Video, record.Audio} {
			ssrc++
			stream(r.Sessions[pair[0]], r.Sessions[pair[1]], ssrc, kind, playing)
		}
	}
	resend(r.Sessions[bobOld], 0, 400*ms)
	return r
}

// resend repeats a session's packet at an age.
func resend(session *record.Session, index int, age time.Duration) *record.Packet {
	packet := session.Received[index]
	packet.At += age - ms
	session.Received = append(session.Received, packet)
	return &session.Received[len(session.Received)-1]
}

func read(r *record.Record, at record.Time, guestName string) {
	r.Reads = append(r.Reads, record.Read{Room: "r", Span: record.Span{From: at, To: at + ms},
		Values: map[string]record.Value{record.BudgetKey: ample, "guest": {Name: guestName}}})
}

func readGhost(r *record.Record, at record.Time) {
	r.Reads = append(r.Reads, record.Read{Room: "g", Span: record.Span{From: at, To: at + ms}, Values: map[string]record.Value{"ghost": {Name: "G"}}})
}

func silence(session *record.Session, kind record.Kind, from, to record.Time) {
	session.Played = slices.DeleteFunc(session.Played, func(p record.Play) bool { return p.Kind == kind && p.At > from && p.At < to })
}

func millis(count int) record.Time { return time.Duration(count) * ms }

func span(fromMS, toMS int) record.Span {
	return record.Span{From: millis(fromMS), To: millis(toMS)}
}

// fault is one blow at a node, which is cured and ready at its end.
func fault(node string, fromMS, toMS int) record.Fault {
	return record.Fault{Span: span(fromMS, toMS), Nodes: []string{node}, Culprit: node, Blows: []record.Blow{{At: millis(fromMS), Step: "kill"}}, Cured: millis(toMS), Ready: millis(toMS)}
}

// strike adds a fault at some nodes at once.
func strike(r *record.Record, fromMS, toMS int, nodes ...string) *record.Fault {
	f := fault(nodes[0], fromMS, toMS)
	if f.Nodes = nodes; len(nodes) > 1 {
		f.Overlap = f.From
	}
	r.Faults = append(r.Faults, f)
	return &r.Faults[len(r.Faults)-1]
}

// hurry adds a second fault at 6 s.
func hurry(r *record.Record, node string) {
	r.Faults[0] = fault("old", 5000, 6000)
	strike(r, 6000, 10000, node).Hurried = true
}

// moveTo gives the room one owner after another, a tenth of a second apart.
func moveTo(r *record.Record, atMS int, owners ...string) {
	for i, owner := range owners {
		r.Routes = append(r.Routes, record.Route{At: millis(atMS + 100*i), Room: "r", Owner: owner, Epoch: int64(len(r.Routes) + 1)})
	}
}

// load gives a relay another room with so many members.
func load(r *record.Record, relay string, members int) {
	r.Routes = append(r.Routes, record.Route{Room: "on " + relay, Epoch: 1, Owner: relay})
	for number := range members {
		r.Writes = append(r.Writes, record.Write{Room: "on " + relay, Key: fmt.Sprint(number), Value: record.Value{Name: "M"}, Began: ms, Acked: 2 * ms})
	}
}

// race gives the guest two more devices, of which the younger is replaced.
func race(r *record.Record) {
	older, younger := guest, guest
	older.Since, younger.Since = 10*ms, 20*ms
	r.Races, r.Sessions = [][2]record.Person{{older, younger}}, append(r.Sessions, &record.Session{Person: younger})
	r.Refusals = append(r.Refusals, record.Refusal{Person: younger, At: 30 * ms, Code: "replaced"})
}

// replaceByPing has the guest replaced by a later device, which has answered a ping and has no session.
func replaceByPing(r *record.Record) *record.Ping {
	later := guest
	later.Since = 2000 * ms
	r.Refusals[0].Code, r.Pings = "replaced", []record.Ping{{Person: later, At: 2900 * ms}}
	return &r.Pings[0]
}

func tighten(r *record.Record) { r.Writes[0].Value, r.Reads = tight, nil }

// remake deletes the room at 8 s, and makes it again for ann at 9 s. A hasty deletion was left pending.
func remake(r *record.Record, hasty bool) {
	for key, value := range map[string]record.Value{record.BudgetKey: ample, "ann": {Name: "A"}} {
		deletion := record.Write{Room: "r", Key: key, Began: 8000 * ms, Acked: 8100 * ms}
		if hasty {
			deletion.Acked, deletion.GivenUp = 0, true
		}
		if key == "ann" {
			r.Writes = append(r.Writes, record.Write{Room: "r", Key: key, Value: value, Began: 1 * ms, Acked: 2 * ms})
		}
		r.Writes = append(r.Writes, deletion, record.Write{Room: "r", Key: key, Value: value, Began: 8900 * ms, Acked: 9000 * ms})
	}
	r.Reads = nil
	readGhost(r, 4350*ms)
}

// endAt takes away what the new relay sent from then on.
func endAt(r *record.Record, atMS int) {
	for i, session := range r.Sessions[annNew : bobNew+1] {
		session.Received = slices.DeleteFunc(session.Received, func(p record.Packet) bool { return p.At > millis(atMS) })
		r.Stays[i].To = 8000 * ms
	}
}

func failed(v Verdict) (names []string) {
	for _, check := range v.Checks {
		if check.Violations > 0 {
			names = append(names, check.Name)
		}
	}
	return names
}

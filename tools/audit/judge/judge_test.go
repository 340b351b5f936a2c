package judge

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

const ms = time.Millisecond

var (
	ann   = record.Person{Room: "r", Member: "ann"}
	bob   = record.Person{Room: "r", Member: "bob"}
	guest = record.Person{Room: "r", Member: "guest"}
	tight = record.Value{Budget: record.Budget{Ratio: 0.5, Burst: 1000, MaxAgeMS: 400}}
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
		packet := record.Packet{ID: record.ID{SSRC: ssrc, Seq: seq}, At: at, Size: 1000, Kind: kind, StartsKey: seq == 0, Content: uint64(seq)}
		from.Sent = append(from.Sent, packet)
		packet.At += ms
		to.Received = append(to.Received, packet)
		to.Played = append(to.Played, record.Play{At: at + 20*ms, SSRC: ssrc, Kind: kind})
	}
}

// lesson is a faultless record: a guest is removed at 3 s, the relay dies at 5 s, and another plays from 6 s.
func lesson() *record.Record {
	r := &record.Record{
		Measured: record.Span{From: 1000 * ms, To: 12000 * ms},
		Regulars: []record.Person{ann, bob},
		Sessions: []*record.Session{
			{Person: ann, Relay: "old"}, {Person: bob, Relay: "old"},
			{Person: ann, Relay: "new"}, {Person: bob, Relay: "new"}, {Person: guest, Relay: "old"},
		},
		Writes: []record.Write{
			{Room: "r", Key: record.BudgetKey, Value: tight, Began: 1 * ms, Acked: 2 * ms},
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
		Routes:   []record.Route{{Room: "r", Epoch: 1, Owner: "old"}, {Room: "r", Epoch: 2, Owner: "new"}},
		Faults:   []record.Fault{{Kind: "kill", Node: "old", Span: record.Span{From: 5000 * ms, To: 7000 * ms}}},
		Scrapes:  []record.Scrape{{Relay: "old", LateNACKs: 1}},
	}
	for _, session := range r.Sessions {
		session.Opened = 10 * ms
	}
	read(r, 2000*ms, "G")
	readGhost(r, 4350*ms)
	ssrc := uint32(0)
	for _, pair := range [][2]int{{annOld, bobOld}, {bobOld, annOld}, {annNew, bobNew}, {bobNew, annNew}} {
		span := record.Span{From: 1000 * ms, To: 5000 * ms}
		if pair[0] >= annNew {
			span = record.Span{From: 6000 * ms, To: 12000 * ms}
		}
		for _, kind := range []record.Kind{record.Video, record.Audio} {
			ssrc++
			stream(r.Sessions[pair[0]], r.Sessions[pair[1]], ssrc, kind, span)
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
		Values: map[string]record.Value{record.BudgetKey: tight, "guest": {Name: guestName}}})
}

func readGhost(r *record.Record, at record.Time) {
	r.Reads = append(r.Reads, record.Read{Room: "g", Span: record.Span{From: at, To: at + ms}, Values: map[string]record.Value{"ghost": {Name: "G"}}})
}

func silence(session *record.Session, kind record.Kind, from, to record.Time) {
	session.Played = slices.DeleteFunc(session.Played, func(p record.Play) bool { return p.Kind == kind && p.At > from && p.At < to })
}

// visit makes bob someone who began to play at a time.
func visit(r *record.Record, from record.Time) {
	r.Regulars, r.Visits = []record.Person{ann}, []record.Visit{{Person: bob, Relay: "old", Span: record.Span{From: from, To: r.Measured.To}}}
}

// hurry adds a second fault at 6 s.
func hurry(r *record.Record, node string) {
	r.Faults[0].To = 6000 * ms
	r.Faults = append(r.Faults, record.Fault{Kind: "kill", Node: node, Hurried: true, Span: record.Span{From: 6000 * ms, To: 10000 * ms}})
}

// keepAway keeps the dead relay away, and has a change to a room wait.
func keepAway(r *record.Record, room string, wait time.Duration) {
	r.Faults[0].Away = record.Span{From: 5000 * ms, To: 40000 * ms}
	r.Writes = append(r.Writes, record.Write{Room: room, Key: "other", Began: 5100 * ms, Acked: 5100*ms + wait})
}

func failed(v Verdict) (names []string) {
	for _, check := range v.Checks {
		if check.Violations > 0 {
			names = append(names, check.Name)
		}
	}
	return names
}

func TestAFaultlessRecordPasses(t *testing.T) {
	if v := Judge(lesson()); v.Violated() || len(v.Doubts) > 0 {
		t.Fatal(v)
	}
}

func TestEveryCheckCanFail(t *testing.T) {
	cases := []struct {
		check, name string
		spoil       func(r *record.Record, bobs *record.Session)
	}{
		{"identical", "a changed byte", func(_ *record.Record, s *record.Session) { s.Received[3].Content++ }},
		{"identical", "a changed timestamp", func(_ *record.Record, s *record.Session) { s.Received[3].Timestamp++ }},
		{"identical", "no decryption", func(_ *record.Record, s *record.Session) { s.Received[3].Kind = record.Garbled }},
		{"identical", "another room's packet", func(r *record.Record, _ *record.Session) {
			r.Sessions = append(r.Sessions, &record.Session{Person: record.Person{Room: "other"}, Relay: "old", Received: r.Sessions[bobOld].Received[:1]})
		}},
		{"nonces", "a repeat encrypted anew", func(_ *record.Record, s *record.Session) { resend(s, 20, 50*ms).Wire++ }},
		{"budget", "a short window in a thrifty run", func(_ *record.Record, s *record.Session) {
			resend(s, 30, 10*ms)
			resend(s, 30, 11*ms)
		}},
		{"budget", "a burst on each relay", func(r *record.Record, s *record.Session) {
			r.Writes[0].Value.Budget.Ratio, r.Reads = 0, nil
			resend(r.Sessions[bobNew], 0, 10*ms)
		}},
		{"budget", "tokens kept through a change", func(r *record.Record, s *record.Session) {
			none := record.Value{Budget: record.Budget{MaxAgeMS: 400}}
			r.Writes = append(r.Writes, record.Write{Room: "r", Key: record.BudgetKey, Value: none, Began: 4000 * ms, Acked: 4005 * ms})
			resend(s, 30, 10*ms)
		}},
		{"age", "a millisecond late", func(_ *record.Record, s *record.Session) { resend(s, 20, 401*ms) }},
		{"age", "dated from its repair on the uplink", func(r *record.Record, s *record.Session) {
			r.Sessions[annOld].Sent[20].At += 300 * ms
			resend(s, 20, 550*ms)
		}},
		{"age", "more late than the relay owned up to", func(r *record.Record, s *record.Session) {
			r.Scrapes = append(r.Scrapes, record.Scrape{Relay: "old", InGap: 1, Span: record.Span{To: 5000 * ms}})
			resend(s, 20, 401*ms)
			resend(s, 30, 401*ms)
		}},
		{"late", "nothing counted", func(r *record.Record, s *record.Session) {
			r.Scrapes[0].LateNACKs = 0
			for range 1000 {
				resend(s, 20, 10*ms).Size = 0
			}
		}},
		{"stored", "a lost removal", func(r *record.Record, _ *record.Session) { read(r, 8000*ms, "G") }},
		{"stored", "a lost member", func(r *record.Record, _ *record.Session) { read(r, 2500*ms, "") }},
		{"stored", "a read that goes back", func(r *record.Record, _ *record.Session) {
			read(r, 2910*ms, "")
			read(r, 2920*ms, "G")
		}},
		{"voided", "an addition that lands after its removal", func(r *record.Record, _ *record.Session) { readGhost(r, 4401*ms) }},
		{"held", "acknowledged after a pause", func(r *record.Record, _ *record.Session) { r.Held[0].Status = 201 }},
		{"held", "refused, but stored", func(r *record.Record, _ *record.Session) { r.Held[0].Stored = true }},
		{"held", "made after a long cut", func(r *record.Record, _ *record.Session) { r.Held[2].From = 3000 * ms }},
		{"removed", "media to them", func(r *record.Record, s *record.Session) {
			r.Sessions[guestOld].Received = s.Received[:21]
		}},
		{"removed", "media from them", func(r *record.Record, s *record.Session) {
			stream(r.Sessions[guestOld], s, 99, record.Audio, record.Span{From: 2000 * ms, To: 3200 * ms})
		}},
		{"tokens", "a welcome", func(r *record.Record, _ *record.Session) { r.Replays[0].Welcomed = true }},
		{"admitted", "removed too soon", func(r *record.Record, _ *record.Session) { r.Refusals[0].At = 2000 * ms }},
		{"admitted", "no room, though there is", func(r *record.Record, _ *record.Session) { r.Refusals[0].Code = "no_room" }},
		{"admitted", "any other final error", func(r *record.Record, _ *record.Session) { r.Refusals[0].Code = "full" }},
		{"admitted", "replaced, with no second device", func(r *record.Record, _ *record.Session) { r.Refusals[0].Code = "replaced" }},
		{"one owner", "two in an epoch", func(r *record.Record, _ *record.Session) { r.Routes[1].Epoch = 1 }},
		{"quorum", "an acknowledgement without one", func(r *record.Record, _ *record.Session) {
			r.Faults[0].NoQuorum = record.Span{From: 4200 * ms, To: 4500 * ms}
		}},
		{"drained", "a lesson that stays", func(r *record.Record, _ *record.Session) {
			r.Faults[0].Draining = record.Span{From: 5000 * ms, To: 9000 * ms}
			read(r, 8600*ms, "")
			r.Reads[len(r.Reads)-1].Owner = "old"
		}},
		{"resume", "silence on the one relay that was spared", func(r *record.Record, _ *record.Session) {
			r.Faults = append(r.Faults, record.Fault{Kind: "kill others", Double: true, Spared: "new", Span: record.Span{From: 8000 * ms, To: 12000 * ms}})
			silence(r.Sessions[bobNew], record.Audio, 8000*ms, 11500*ms)
		}},
		{"resume", "a late picture", func(r *record.Record, _ *record.Session) { silence(r.Sessions[bobNew], record.Video, 0, 8000*ms) }},
		{"resume", "a frozen picture on the relay that was hit", func(r *record.Record, _ *record.Session) {
			r.Faults = append(r.Faults, record.Fault{Kind: "pause", Node: "new", Span: record.Span{From: 8000 * ms, To: 9000 * ms}})
			silence(r.Sessions[bobNew], record.Video, 8000*ms, 11500*ms)
		}},
		{"resume", "a frozen picture after a long pause to copy a disk", func(r *record.Record, _ *record.Session) {
			r.Copies = []record.Copy{{Node: "new", Span: record.Span{From: 8100 * ms, To: 8400 * ms}}}
			silence(r.Sessions[bobNew], record.Video, 8100*ms, 11500*ms)
		}},
		{"resume", "a late move after a pause to copy a disk", func(r *record.Record, _ *record.Session) {
			r.Faults, r.Copies = nil, []record.Copy{{Node: "old", Span: record.Span{From: 5000 * ms, To: 5600 * ms}}}
			silence(r.Sessions[bobNew], record.Audio, 0, 8000*ms)
		}},
		{"resume", "silence, with a pause to copy a disk before it is too long", func(r *record.Record, _ *record.Session) {
			r.Copies = []record.Copy{{Node: "new", Span: record.Span{From: 10000 * ms, To: 10600 * ms}}}
			silence(r.Sessions[bobNew], record.Audio, 8000*ms, 11500*ms)
		}},
		{"resume", "a late picture, with another fault before it is due", func(r *record.Record, _ *record.Session) {
			r.Faults = append(r.Faults, record.Fault{Kind: "kill", Node: "third", Span: record.Span{From: 7500 * ms, To: 9000 * ms}})
			silence(r.Sessions[bobNew], record.Video, 0, 10000*ms)
		}},
		{"resume", "one frame from the new relay, and then a freeze", func(r *record.Record, _ *record.Session) {
			silence(r.Sessions[bobNew], record.Video, 6050*ms, 11000*ms)
		}},
		{"resume", "no sound ever again", func(r *record.Record, _ *record.Session) { silence(r.Sessions[bobNew], record.Audio, 0, never) }},
		{"resume", "silence with no fault", func(r *record.Record, _ *record.Session) {
			silence(r.Sessions[bobNew], record.Audio, 8000*ms, 11500*ms)
		}},
		{"resume", "silence that was too long before a double fault came", func(r *record.Record, _ *record.Session) {
			r.Faults = append(r.Faults, record.Fault{Kind: "kill all", Double: true, Span: record.Span{From: 10500 * ms, To: 12000 * ms}})
			silence(r.Sessions[bobNew], record.Audio, 7200*ms, 11500*ms)
		}},
		{"resume", "a late sound from someone whose camera is off", func(r *record.Record, _ *record.Session) {
			r.Muted = []record.Track{{Person: ann, Kind: record.Video}}
			silence(r.Sessions[bobNew], record.Audio, 0, 8000*ms)
		}},
		{"resume", "someone who had just joined, and never saw a picture", func(r *record.Record, _ *record.Session) {
			visit(r, 4990*ms)
			silence(r.Sessions[bobOld], record.Video, 0, never)
			silence(r.Sessions[bobNew], record.Video, 0, never)
		}},
		{"resume", "a late picture of someone who had just joined", func(r *record.Record, _ *record.Session) {
			visit(r, 4990*ms)
			silence(r.Sessions[annNew], record.Video, 0, 8000*ms)
		}},
		{"resume", "late after a fault on the new owner", func(r *record.Record, _ *record.Session) {
			hurry(r, "new")
			silence(r.Sessions[bobNew], record.Video, 0, 9100*ms)
		}},
		{"resume", "late, with a hurried fault on another relay", func(r *record.Record, _ *record.Session) {
			hurry(r, "third")
			silence(r.Sessions[bobNew], record.Video, 0, 8500*ms)
		}},
		{"direct", "a late picture", func(r *record.Record, _ *record.Session) {
			r.Direct = []record.Person{ann}
			silence(r.Sessions[bobNew], record.Video, 0, 8000*ms)
		}},
		{"pending", "a lesson that waits for a dead relay", func(r *record.Record, _ *record.Session) { keepAway(r, "r", 30001*ms) }},
		{"pending", "a wait for someone who vanished", func(r *record.Record, _ *record.Session) {
			r.Drills = []record.Drill{{Room: "d", Cast: "one vanishes", Deserted: true}}
			keepAway(r, "d", 30001*ms)
		}},
		{"attached", "a socket attached after the removal", func(r *record.Record, _ *record.Session) {
			r.Attaches = []record.Replay{{Person: guest, At: 3001 * ms, Welcomed: true}}
		}},
		{"keyframe", "a start in mid-picture", func(r *record.Record, _ *record.Session) {
			r.Sessions[bobNew].Received = r.Sessions[bobNew].Received[1:]
		}},
		{"keyframe", "something older after it", func(r *record.Record, _ *record.Session) {
			got := r.Sessions[bobNew].Received
			got[0], got[1] = got[1], got[0]
			got[0].StartsKey = true
		}},
		{"keyframe", "a stale packet", func(r *record.Record, _ *record.Session) { r.Sessions[bobNew].Received[5].At += 4000 * ms }},
		{"recovery", "a mishap", func(r *record.Record, _ *record.Session) { r.Mishaps = []record.Mishap{{What: "exit"}} }},
		{"recovery", "a change pending for ever", func(r *record.Record, _ *record.Session) {
			r.Writes = append(r.Writes, record.Write{Room: "q", Key: "x", Began: -time.Minute})
		}},
	}
	shown := map[string]bool{}
	for _, c := range cases {
		shown[c.check] = true
		t.Run(c.check+"/"+c.name, func(t *testing.T) {
			r := lesson()
			c.spoil(r, r.Sessions[bobOld])
			if v := Judge(r); !slices.Equal(failed(v), []string{c.check}) {
				t.Fatalf("want only %s to fail:\n%v", c.check, v)
			}
		})
	}
	for _, check := range Judge(lesson()).Checks {
		if !shown[check.Name] {
			t.Errorf("nothing shows that %s can fail", check.Name)
		}
	}
}

func TestAGapIsNotChargedToTheWrongFault(t *testing.T) {
	double, lossy := lesson(), lesson()
	double.Faults = append(double.Faults,
		record.Fault{Kind: "cut", Node: "new", Span: record.Span{From: 7100 * ms, To: 8000 * ms}},
		record.Fault{Kind: "kill all", Double: true, Span: record.Span{From: 8001 * ms, To: 12000 * ms}})
	silence(double.Sessions[bobNew], record.Audio, 8000*ms, 11500*ms)
	lossy.Faults = append(lossy.Faults, record.Fault{Kind: "kill", Node: "third", Span: record.Span{From: 8200 * ms, To: 9000 * ms}})
	silence(lossy.Sessions[bobNew], record.Video, 8200*ms, 11700*ms)
	for name, r := range map[string]*record.Record{"just before a double fault": double, "a freeze on a sound relay": lossy} {
		if v := Judge(r); v.Violated() {
			t.Errorf("%s:\n%v", name, v)
		}
	}
}

func TestWhatIsNotPromisedIsNoViolation(t *testing.T) {
	for name, change := range map[string]func(*record.Record){
		"no picture from a camera that is off": func(r *record.Record) {
			r.Muted = []record.Track{{Person: ann, Kind: record.Video}}
			silence(r.Sessions[bobNew], record.Video, 0, never)
		},
		"3 s from a fault on the new owner": func(r *record.Record) {
			hurry(r, "new")
			silence(r.Sessions[bobNew], record.Video, 0, 8500*ms)
		},
		"a direct client in a hurried fault": func(r *record.Record) {
			hurry(r, "new")
			r.Direct = []record.Person{ann}
			silence(r.Sessions[bobNew], record.Video, 0, 10000*ms)
		},
		"a wait for a relay that everyone stayed on": func(r *record.Record) {
			r.Drills = []record.Drill{{Room: "d", Cast: "all stay"}}
			keepAway(r, "d", 41*time.Second)
		},
		"a socket attached before the acknowledgement": func(r *record.Record) {
			r.Attaches = []record.Replay{{Person: guest, At: 2999 * ms, Welcomed: true}}
		},
	} {
		r := lesson()
		change(r)
		if v := Judge(r); v.Violated() {
			t.Errorf("%s:\n%v", name, v)
		}
	}
}

func TestAPauseThatHeldNoChangeUpIsNoPass(t *testing.T) {
	r := lesson()
	r.Held, r.Faults[0].Kind = nil, "pause"
	if v := Judge(r); !slices.Contains(v.Doubts, "held had nothing to check") {
		t.Error(v)
	}
}

func TestACaptureTellsALateRelayFromASlowNetwork(t *testing.T) {
	const arrived = time.Hour // By the clock of the relay's machine.
	for name, c := range map[string]struct {
		atTap, onMachine time.Duration
		missed, late     bool
	}{
		"a slow network":            {atTap: 470 * ms, onMachine: 399 * ms},
		"late within the allowance": {atTap: 405 * ms, onMachine: 401 * ms, late: true},
		"a capture that fell short": {atTap: 470 * ms, onMachine: 399 * ms, missed: true, late: true},
	} {
		r := lesson()
		r.Transit, r.Sessions[annOld].Sent[20].Wire, r.Sessions[annOld].Sent[21].Wire = 20*ms, 1, 2
		repair := resend(r.Sessions[bobOld], 20, c.atTap)
		repair.RTX, repair.Wire = true, 3
		// The later packet came first, and so dates the other.
		capture := []record.Sighting{{Wire: 2, At: arrived}, {Wire: 1, At: arrived + 50*ms}, {Wire: 3, At: arrived + c.onMachine, Way: record.Out}}
		if c.missed {
			capture = append(capture, record.Sighting{Way: record.Missed})
		}
		r.Captures = [][]record.Sighting{capture}
		if v := Judge(r); slices.Contains(failed(v), "age") != c.late {
			t.Errorf("%s:\n%v", name, v)
		}
	}
}

func TestAMoveIsNeedlessUnlessAFaultHitTheOwner(t *testing.T) {
	for node, want := range map[string]int{"old": 0, "third": 1} {
		r := lesson()
		r.Routes[1].At, r.Faults[0].Node = 5500*ms, node
		if got, _ := (&trial{Record: r}).movesWithoutFault(); len(got) != want {
			t.Errorf("after a fault on %s: needless moves %q, want %d", node, got, want)
		}
	}
}

func TestACopyExplainsOnlyAMoveThatItCanHaveCaused(t *testing.T) {
	for name, c := range map[string]struct {
		node     string
		from, to record.Time
		explains bool
	}{
		"a long pause of the owner":   {"old", 5100 * ms, 5400 * ms, true},
		"a short one":                 {"old", 5100 * ms, 5340 * ms, false},
		"one that had only begun":     {"old", 5400 * ms, 6400 * ms, false},
		"one long before":             {"old", 1000 * ms, 2400 * ms, false},
		"a long pause of its standby": {"new", 5100 * ms, 5400 * ms, false},
	} {
		r := lesson()
		r.Routes[1].At, r.Faults[0].Node = 5500*ms, "third"
		r.Copies = []record.Copy{{Node: c.node, Span: record.Span{From: c.from, To: c.to}}}
		v := Judge(r)
		counted, listed := strings.Contains(v.String(), "disks moved 1"), strings.Contains(v.String(), "5.500s r left old for new")
		if v.Violated() || counted != c.explains || listed == c.explains {
			t.Errorf("%s:\n%v", name, v)
		}
	}
}

func TestAWeakRunIsInconclusive(t *testing.T) {
	stalled, excused, blind := lesson(), lesson(), lesson()
	blind.Captures = [][]record.Sighting{nil}
	stalled.Stalls = []record.Span{{From: 2000 * ms, To: 3000 * ms}}
	excused.Stalls = []record.Span{{From: 7000 * ms, To: 7150 * ms}}
	silence(excused.Sessions[bobNew], record.Video, 0, 8000*ms)
	for name, r := range map[string]*record.Record{"empty": {}, "stalled": stalled, "late in a stall": excused, "an empty capture": blind} {
		if v := Judge(r); v.Violated() || len(v.Doubts) == 0 {
			t.Errorf("%s:\n%v", name, v)
		}
	}
}

func TestLeakFindsSecrets(t *testing.T) {
	for log, leaks := range map[string]bool{"token.eyJhbGci.eyJzdWIi.c2ln": true, "hello Ann": true, "Bearer KEY": true, "joined": false} {
		if got := Leak([]byte(log), "Ann", "KEY"); (got != "") != leaks {
			t.Errorf("Leak(%q) = %q", log, got)
		}
	}
}

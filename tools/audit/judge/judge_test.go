package judge

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

func TestAFaultlessRecordPasses(t *testing.T) {
	if v := Judge(lesson()); v.Violated() || len(v.Doubts) > 0 {
		t.Fatal(v)
	}
}

func unname(p *record.Packet) *record.Packet {
	p.SSRC, p.Kind, p.RTX = 0, record.Unnamed, true
	return p
}

func TestFaultlessRTXOfAStreamThatWasNeverOfferedPasses(t *testing.T) {
	r := lesson()
	unname(resend(r.Sessions[bobOld], 20, 10*ms))
	if v := Judge(r); v.Violated() {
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
		{"identical", "changed RTX of a stream that was never offered", func(_ *record.Record, s *record.Session) { unname(resend(s, 20, 50*ms)).Content++ }},
		{"identical", "such RTX that nobody sent", func(_ *record.Record, s *record.Session) { unname(resend(s, 20, 50*ms)).Timestamp++ }},
		{"age", "such RTX, late", func(_ *record.Record, s *record.Session) { unname(resend(s, 20, 401*ms)) }},
		{"budget", "behind skipped numbers that can have held no media", func(r *record.Record, s *record.Session) {
			tighten(r)
			for i := range 3 {
				resend(s, 30, millis(10+i)).Unseen = 1000
			}
		}},
		{"nonces", "a repeat encrypted anew", func(_ *record.Record, s *record.Session) { resend(s, 20, 50*ms).Wire++ }},
		{"budget", "a short window in a thrifty run", func(r *record.Record, s *record.Session) {
			tighten(r)
			resend(s, 30, 10*ms)
			resend(s, 30, 11*ms)
		}},
		{"budget", "a burst on each relay", func(r *record.Record, s *record.Session) {
			tighten(r)
			r.Writes[0].Value.Budget.Ratio = 0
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
		{"age", "late in spite of the deadline filter", func(r *record.Record, s *record.Session) {
			r.Scrapes = append(r.Scrapes, record.Scrape{Relay: "old", InGap: 1, Filtered: true, Span: record.Span{To: 5000 * ms}})
			resend(s, 20, 401*ms)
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
		{"removed", "media after the room's deletion", func(r *record.Record, _ *record.Session) {
			remake(r, false)
			endAt(r, 8300)
		}},
		{"removed", "media after a room was made over its pending deletion", func(r *record.Record, _ *record.Session) {
			remake(r, true)
			endAt(r, 9200)
		}},
		{"removed", "media from a relay that no restore waited for", func(r *record.Record, _ *record.Session) {
			remake(r, true)
			r.Outdated = []record.Spell{{Node: "new", Span: span(8000, 12000)}}
		}},
		{"tokens", "a welcome for someone who was removed before the rebuild", func(r *record.Record, _ *record.Session) {
			r.Outdated = []record.Spell{{URL: "new", Span: span(8000, 12000)}}
			r.Awaited, r.Replays[0] = r.Outdated, record.Replay{Person: guest, URL: "new", At: 9000 * ms, Welcomed: true}
		}},
		{"races", "neither device stays", func(r *record.Record, _ *record.Session) {
			race(r)
			r.Refusals = append(r.Refusals, record.Refusal{Person: r.Races[0][0], At: 30 * ms, Code: "replaced"})
		}},
		{"age", "more late than one batch", func(r *record.Record, s *record.Session) {
			r.Scrapes = append(r.Scrapes, record.Scrape{Relay: "old", InGap: 1000, Span: record.Span{To: 5000 * ms}})
			for range oneBatch + 1 {
				resend(s, 20, 401*ms)
			}
		}},
		{"in a row", "a third fault just after two moves", func(r *record.Record, _ *record.Session) {
			moveTo(r, 5600, "third")
			hurry(r, "third")
			silence(r.Sessions[bobNew], record.Audio, 0, 10000*ms)
		}},
		{"freezes", "a freeze on a sound relay", func(r *record.Record, _ *record.Session) {
			strike(r, 8200, 9000, "third")
			silence(r.Sessions[bobNew], record.Video, 8200*ms, 11700*ms)
		}},
		{"unrepaired", "a late picture under a ratio below the loss", func(r *record.Record, _ *record.Session) {
			tighten(r)
			r.Stays[1].Loss, r.Writes[0].Value.Budget = 0.15, record.Budget{Ratio: 0.08, Burst: 8000, MaxAgeMS: 400}
			silence(r.Sessions[bobNew], record.Video, 0, 9000*ms)
		}},
		{"resume", "a late picture under a small budget that can repair the link", func(r *record.Record, _ *record.Session) {
			tighten(r)
			r.Stays[1].Loss, r.Writes[0].Value.Budget.Burst = 0.15, 8000
			silence(r.Sessions[bobNew], record.Video, 0, 9000*ms)
		}},
		{"resume", "late while the cores were full", func(r *record.Record, _ *record.Session) {
			r.Crowded = []record.Span{span(6000, 7000)}
			silence(r.Sessions[bobNew], record.Video, 0, 8500*ms)
		}},
		{"bystanders", "a move after a short stall on full cores", func(r *record.Record, _ *record.Session) {
			r.Stalls, r.Crowded = []record.Span{span(8500, 8650)}, []record.Span{span(8000, 9000)}
			load(r, "third", 2)
			strike(r, 8000, 11000, "fourth")
			moveTo(r, 9000, "third")
		}},
		{"bystanders", "a silence far longer than a stall", func(r *record.Record, _ *record.Session) {
			r.Stalls = []record.Span{span(8500, 8650)}
			strike(r, 8000, 11000, "third")
			silence(r.Sessions[bobNew], record.Audio, 8000*ms, 10000*ms)
		}},
		{"resume", "no picture long after a hurried fault", func(r *record.Record, _ *record.Session) {
			hurry(r, "new")
			r.Faults[1].To = 7000 * ms
			silence(r.Sessions[bobNew], record.Video, 0, never)
		}},
		{"removed", "media from a relay that has had time to notice a rebuild", func(r *record.Record, _ *record.Session) {
			remake(r, true)
			r.Outdated = []record.Spell{{Node: "new", Span: span(8000, 11000)}}
			r.Awaited = r.Outdated
		}},
		{"admitted", "replaced by an earlier device", func(r *record.Record, _ *record.Session) {
			r.Sessions = append(r.Sessions, &record.Session{Person: record.Person{Room: "r", Member: "guest", Since: 3 * ms}})
			r.Refusals[0].Code = "replaced"
		}},
		{"admitted", "replaced, with a ping of the device itself", func(r *record.Record, _ *record.Session) { replaceByPing(r).Person = guest }},
		{"admitted", "replaced by an earlier device's ping", func(r *record.Record, _ *record.Session) { replaceByPing(r).Since = 3 * ms }},
		{"admitted", "replaced by another member's ping", func(r *record.Record, _ *record.Session) { replaceByPing(r).Member = "ann" }},
		{"admitted", "replaced by a ping in another room", func(r *record.Record, _ *record.Session) { replaceByPing(r).Room = "other" }},
		{"admitted", "replaced before the later device had answered", func(r *record.Record, _ *record.Session) { replaceByPing(r).At = 3000 * ms }},
		{"admitted", "sent away for a deletion before their token", func(r *record.Record, _ *record.Session) {
			remake(r, false)
			endAt(r, 8000)
			r.Refusals[0] = record.Refusal{Person: record.Person{Room: "r", Member: "ann", Since: 9100 * ms}, At: 9500 * ms, Code: "no_room"}
		}},
		{"quorum", "an acknowledgement without one", func(r *record.Record, _ *record.Session) { r.NoQuorum = []record.Span{span(4200, 4500)} }},
		{"drained", "a lesson that stays", func(r *record.Record, _ *record.Session) {
			r.Drains = []record.Spell{{Node: "old", Span: span(5000, 9000)}}
			read(r, 8600*ms, "")
			r.Reads[len(r.Reads)-1].Owner = "old"
		}},
		{"moves", "a war of takeovers", func(r *record.Record, _ *record.Session) { moveTo(r, 6000, "old", "third", "new") }},
		{"bystanders", "a move for another relay's fault", func(r *record.Record, _ *record.Session) {
			strike(r, 8000, 11000, "fourth")
			load(r, "new", 8)
			load(r, "third", 8)
			moveTo(r, 9000, "third")
		}},
		{"bystanders", "a move to a relay that is still at fault", func(r *record.Record, _ *record.Session) {
			strike(r, 8000, 11000, "third")
			load(r, "new", 8)
			moveTo(r, 9000, "third")
		}},
		{"bystanders", "a short silence", func(r *record.Record, _ *record.Session) {
			strike(r, 8000, 11000, "third")
			silence(r.Sessions[bobNew], record.Audio, 8000*ms, 9100*ms)
		}},
		{"resume", "silence on the one relay that was spared", func(r *record.Record, _ *record.Session) {
			strike(r, 8000, 12000, "old", "third")
			silence(r.Sessions[bobNew], record.Audio, 8000*ms, 11500*ms)
		}},
		{"resume", "a late picture", func(r *record.Record, _ *record.Session) { silence(r.Sessions[bobNew], record.Video, 0, 8000*ms) }},
		{"resume", "a late sound under a tight budget", func(r *record.Record, _ *record.Session) {
			tighten(r)
			silence(r.Sessions[bobNew], record.Audio, 0, 8000*ms)
		}},
		{"resume", "a frozen picture on the relay that was hit", func(r *record.Record, _ *record.Session) {
			strike(r, 8000, 9000, "new")
			silence(r.Sessions[bobNew], record.Video, 8000*ms, 11500*ms)
		}},
		{"resume", "a late picture, with another fault before it is due", func(r *record.Record, _ *record.Session) {
			strike(r, 7500, 9000, "third")
			silence(r.Sessions[bobNew], record.Video, 0, 10000*ms)
		}},
		{"resume", "a late picture, with the same cut again before it is due", func(r *record.Record, _ *record.Session) {
			r.Faults[0].Blows = append(r.Faults[0].Blows, record.Blow{At: 6500 * ms})
			silence(r.Sessions[bobNew], record.Video, 0, 8500*ms)
		}},
		{"resume", "one frame from the new relay, and then a freeze", func(r *record.Record, _ *record.Session) {
			silence(r.Sessions[bobNew], record.Video, 6050*ms, 11000*ms)
		}},
		{"resume", "no sound ever again", func(r *record.Record, _ *record.Session) { silence(r.Sessions[bobNew], record.Audio, 0, never) }},
		{"resume", "no sound ever again, though overlapping faults have healed", func(r *record.Record, _ *record.Session) {
			r.Faults[0].Overlap = 5000 * ms
			silence(r.Sessions[bobNew], record.Audio, 0, never)
		}},
		{"resume", "a picture that stays frozen on a sound relay", func(r *record.Record, _ *record.Session) {
			r.Stays[0].To, r.Stays[1].To = 20000*ms, 20000*ms
			r.Stays[0].Muted, r.Stays[1].Muted = []record.Kind{record.Audio}, []record.Kind{record.Audio}
			silence(r.Sessions[bobNew], record.Video, 9000*ms, never)
		}},
		{"resume", "a picture that freezes on a sound relay, and is still frozen at the end", func(r *record.Record, _ *record.Session) {
			silence(r.Sessions[bobNew], record.Video, 8500*ms, never)
		}},
		{"bystanders", "a move for a difference of load that has only just begun", func(r *record.Record, _ *record.Session) {
			load(r, "new", 8)
			r.Routes[len(r.Routes)-1].At = 8000 * ms
			strike(r, 8000, 11000, "third")
			moveTo(r, 9000, "old")
		}},
		{"bystanders", "a move of all of a relay's lessons together", func(r *record.Record, _ *record.Session) {
			load(r, "new", 8)
			r.Routes = append(r.Routes, record.Route{At: 9100 * ms, Room: "on new", Epoch: 2, Owner: "old"})
			strike(r, 8000, 11000, "third")
			moveTo(r, 9000, "old")
		}},
		{"bystanders", "a move for a small difference of load that has not lasted", func(r *record.Record, _ *record.Session) {
			load(r, "new", 8)
			load(r, "old", 6)
			strike(r, 8000, 11000, "third")
			moveTo(r, 9000, "old")
		}},
		{"resume", "silence with no fault", func(r *record.Record, _ *record.Session) {
			silence(r.Sessions[bobNew], record.Audio, 8000*ms, 11500*ms)
		}},
		{"resume", "silence that was too long before overlapping faults came", func(r *record.Record, _ *record.Session) {
			strike(r, 10500, 12000, "new", "third")
			silence(r.Sessions[bobNew], record.Audio, 7200*ms, 11500*ms)
		}},
		{"resume", "a late sound from someone whose camera is off", func(r *record.Record, _ *record.Session) {
			r.Stays[0].Muted = []record.Kind{record.Video}
			silence(r.Sessions[bobNew], record.Audio, 0, 8000*ms)
		}},
		{"resume", "a latecomer who never saw a picture", func(r *record.Record, _ *record.Session) {
			r.Stays[1].Late = true
			silence(r.Sessions[bobOld], record.Video, 0, never)
			silence(r.Sessions[bobNew], record.Video, 0, never)
		}},
		{"resume", "a late picture of a latecomer", func(r *record.Record, _ *record.Session) {
			r.Stays[1].Late = true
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
		{"resume", "a picture that first comes late", func(r *record.Record, _ *record.Session) {
			silence(r.Sessions[bobNew], record.Video, 0, 8000*ms)
		}},
		{"pending", "a wait that outlasts the fault", func(r *record.Record, _ *record.Session) {
			r.Writes = append(r.Writes, record.Write{Room: "q", Key: "x", Began: 5100 * ms, Acked: 17001 * ms})
		}},
		{"pending", "a change that is never acknowledged", func(r *record.Record, _ *record.Session) {
			r.Writes = append(r.Writes, record.Write{Room: "q", Key: "x", Began: -time.Minute})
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

func TestWhatIsNotPromisedIsNoViolation(t *testing.T) {
	for name, change := range map[string]func(*record.Record){
		"no picture from a camera that is off": func(r *record.Record) {
			r.Stays[0].Muted = []record.Kind{record.Video}
			silence(r.Sessions[bobNew], record.Video, 0, never)
		},
		"the younger of two devices that began together is replaced": race,
		"a later device that answered a ping got no welcome":         func(r *record.Record) { replaceByPing(r) },
		"media from a relay that a restore still waits for": func(r *record.Record) {
			remake(r, true)
			r.Outdated = []record.Spell{{Node: "new", Span: span(8000, 12000)}}
			r.Awaited = r.Outdated
		},
		"a freeze with no fault, under a budget that repairs nothing": func(r *record.Record) {
			tighten(r)
			r.Stays[1].Loss = 0.15
			silence(r.Sessions[bobNew], record.Video, 8200*ms, 11700*ms)
		},
		"3 s from a fault on the new owner": func(r *record.Record) {
			hurry(r, "new")
			silence(r.Sessions[bobNew], record.Video, 0, 8500*ms)
		},
		"silence and many moves while faults overlap": func(r *record.Record) {
			strike(r, 8000, 12000, "new", "third")
			moveTo(r, 9000, "old", "new", "old", "new")
			silence(r.Sessions[bobNew], record.Audio, 8000*ms, 11500*ms)
		},
		"silence in a room whose people are cut apart": func(r *record.Record) {
			strike(r, 8000, 12000, "third").Torn = []string{"r"}
			silence(r.Sessions[bobNew], record.Audio, 8000*ms, 11500*ms)
		},
		"evening out": func(r *record.Record) {
			load(r, "new", 8)
			load(r, "old", 5)
			strike(r, 8000, 11000, "third")
			moveTo(r, 9000, "old")
		},
		"evening out to the far end of a cut": func(r *record.Record) {
			cut := strike(r, 8000, 11000, "third")
			cut.Nodes = append(cut.Nodes, "old")
			load(r, "new", 8)
			moveTo(r, 9000, "old")
		},
		"a wait for as long as a fault lasts": func(r *record.Record) {
			r.Faults[0] = fault("old", 5000, 45000)
			r.Writes = append(r.Writes, record.Write{Room: "q", Key: "x", Began: 5100 * ms, Acked: 50000 * ms})
		},
		"media while a deletion is pending, and the same epoch in the next room": func(r *record.Record) {
			remake(r, true)
			endAt(r, 8950)
			r.Routes = append(r.Routes, record.Route{At: 9500 * ms, Since: 9100 * ms, Room: "r", Epoch: 1, Owner: "third"})
		},
		"a packet whose send returned only after the removal": func(r *record.Record) {
			stream(r.Sessions[guestOld], r.Sessions[bobOld], 99, record.Audio, span(2900, 2950))
			r.Sessions[guestOld].Sent[0].At = 3100 * ms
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

func TestAWeakRoundIsInconclusive(t *testing.T) {
	for name, weaken := range map[string]func(*record.Record){
		"empty":            func(r *record.Record) { *r = record.Record{} },
		"an empty capture": func(r *record.Record) { r.Captures = [][]record.Sighting{nil} },
		"stalled":          func(r *record.Record) { r.Stalls = []record.Span{span(2000, 3000)} },
		"short of CPU":     func(r *record.Record) { r.Crowded = []record.Span{span(2000, 6000)} },
		"stale in a stall": func(r *record.Record) {
			late := &r.Sessions[bobNew].Received[5]
			r.Stalls = []record.Span{{From: late.At + 1000*ms, To: late.At + 1150*ms}}
			late.At += 3050 * ms
		},
		"late in a stall": func(r *record.Record) {
			r.Stalls = []record.Span{span(7000, 7150)}
			silence(r.Sessions[bobNew], record.Video, 0, 8000*ms)
		},
		"a move after a stall": func(r *record.Record) {
			r.Stalls = []record.Span{span(8500, 8710)}
			load(r, "third", 2)
			strike(r, 8000, 11000, "fourth")
			moveTo(r, 9000, "third")
		},
		"a late resend that its relay counted": func(r *record.Record) {
			r.Scrapes = append(r.Scrapes, record.Scrape{Relay: "old", InGap: 1, Span: record.Span{To: 5000 * ms}})
			resend(r.Sessions[bobOld], 20, 401*ms)
		},
		"a removal, and no try of its token": func(r *record.Record) { r.Replays = nil },
		"a fault, and nobody left to time":   func(r *record.Record) { r.Stays[0].To = 4000 * ms },
	} {
		r := lesson()
		weaken(r)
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

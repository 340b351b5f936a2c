package judge

import (
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// moderated is lesson with a second room. There Ann is limited from 3 s until 9 s, and goes on sending.
func moderated(limits record.Limits) (r *record.Record, anns, bobs *record.Session) {
	r = lesson()
	anns = &record.Session{Person: record.Person{Room: "m", Member: "ann"}, Relay: "new"}
	bobs = &record.Session{Person: record.Person{Room: "m", Member: "bob"}, Relay: "new"}
	r.Sessions = append(r.Sessions, anns, bobs)
	stream(anns, bobs, 100, record.Audio, span(1000, 12000))
	stream(anns, bobs, 101, record.Video, span(1000, 12000))
	stream(bobs, anns, 102, record.Audio, span(1000, 12000))
	stream(anns, bobs, 103, record.Audio, span(1000, 12000))
	for i, packet := range anns.Sent {
		anns.Sent[i].Shared = packet.SSRC == 103
	}
	for _, session := range []*record.Session{anns, bobs} {
		session.Received = slices.DeleteFunc(session.Received, func(p record.Packet) bool { return p.At > 3000*ms && p.At < 9000*ms })
	}
	key := "ann" + record.LimitsSuffix
	r.Writes = append(r.Writes,
		record.Write{Room: "m", Key: key, Value: record.Value{Limits: limits}, Began: 2900 * ms, Acked: 3000 * ms},
		record.Write{Room: "m", Key: key, Value: record.Value{Limits: limits}, Began: 5000 * ms, Acked: 7000 * ms},
		record.Write{Room: "m", Key: key, Began: 9000 * ms, Acked: 9100 * ms})
	return r, anns, bobs
}

func TestTheChecksOfLimitsCanFail(t *testing.T) {
	deliver := func(from, to *record.Session, ssrc uint32, sentMS, atMS int) {
		packet := from.Sent[slices.IndexFunc(from.Sent, func(p record.Packet) bool { return p.SSRC == ssrc && p.At == millis(sentMS) })]
		packet.At = millis(atMS)
		to.Received = append(to.Received, packet)
	}
	for name, c := range map[string]struct {
		limits       record.Limits
		ssrc         uint32
		sentMS, atMS int
		fails        []string
	}{
		"a picture beside a mute":         {record.Limits{NoAudio: true}, 101, 4000, 4001, nil},
		"sound just after a mute":         {record.Limits{NoAudio: true}, 100, 3000, 3001, []string{"muted"}},
		"a picture during a later change": {record.Limits{NoVideo: true}, 101, 6000, 6001, []string{"muted"}},
		"muted sound that was kept":       {record.Limits{NoAudio: true}, 100, 7500, 9200, []string{"muted"}},
		"a screen's sound beside a mute":  {record.Limits{NoAudio: true}, 103, 4000, 4001, []string{"muted"}},
		"a voice beside a locked screen":  {record.Limits{NoScreen: true}, 100, 4000, 4001, nil},
		"the sound of a locked screen":    {record.Limits{NoScreen: true}, 103, 4000, 4001, []string{"muted"}},
		"a screen of one who waits":       {record.Limits{Waiting: true}, 103, 4000, 4001, []string{"waiting"}},
		"a picture of one who waits":      {record.Limits{Waiting: true}, 101, 4000, 4001, []string{"waiting"}},
		"sound for one who waits":         {record.Limits{Waiting: true}, 102, 4000, 4001, []string{"waiting"}},
	} {
		r, from, to := moderated(c.limits)
		if v := Judge(r); v.Violated() {
			t.Fatalf("before %s: %v", name, v)
		}
		if c.ssrc == 102 {
			from, to = to, from
		}
		if deliver(from, to, c.ssrc, c.sentMS, c.atMS); !slices.Equal(failed(Judge(r)), c.fails) {
			t.Errorf("%s: %v", name, Judge(r))
		}
	}
}

func TestAMuteOfOneWhoIsNeverHeardIsNoPass(t *testing.T) {
	r, _, bobs := moderated(record.Limits{NoAudio: true, Waiting: true})
	if v := Judge(r); len(v.Doubts) > 0 {
		t.Fatal(v)
	}
	if bobs.Received = nil; len(Judge(r).Doubts) != 2 {
		t.Error(Judge(r))
	}
}

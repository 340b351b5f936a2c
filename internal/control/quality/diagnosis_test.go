package quality

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

var start = time.Unix(1_800_000_000, 0)

// member has a healthy link, but for the fields that are set in each 2 s sample.
func member(id string, samples ...Sample) Member {
	m := Member{Person: Person{ID: id}, Events: []Event{{Time: start, Type: Joined}}}
	for i, s := range samples {
		s.Time, s.DurationMS, s.Transport = start.Add(time.Duration(i+1)*SampleEvery), 2000, "udp"
		s.RTTMS, s.TokenBytes = cmp.Or(s.RTTMS, 40), cmp.Or(s.TokenBytes, 100_000)
		m.Samples = Append(m.Samples, s)
	}
	return m
}

func causes(members ...Member) string {
	Diagnose(members, 400)
	var found []string
	for _, i := range members[0].Incidents {
		found = append(found, strings.TrimSpace(i.Cause+" "+i.Member))
	}
	return strings.Join(found, ", ")
}

var froze = Playback{Freezes: 1, FrozenMS: 600}

func TestTroubleIsPutDownToItsCause(t *testing.T) {
	for _, test := range []struct {
		student, tutor Sample
		want           string
	}{
		{student: Sample{Loss: 0.15, Resends: 40}},
		{student: Sample{KeyframeRequests: 1}},
		{student: Sample{PausedStreams: 1}, want: "paused"},
		{student: Sample{QueueDelayMS: 300}, want: "queue"},
		{student: Sample{KeyframeRequests: 1, Loss: 0.2, Refusals: 9, TokenBytes: 1}, want: "budget"},
		{student: Sample{KeyframeRequests: 1, Loss: 0.02, RTTMS: 350}, want: "far"},
		{student: Sample{KeyframeRequests: 1, Loss: 0.3}, want: "loss"},
		{Sample{KeyframeRequests: 1}, Sample{UplinkLoss: 0.3}, "other_loss tutor"},
		{student: Sample{UplinkEstimateBps: 300_000, SendsVideo: true}, want: "uplink"},
		{student: Sample{UplinkEstimateBps: 300_000}},
		{student: Sample{SilentMS: 1500, QueueDelayMS: 900, UplinkEstimateBps: 300_000, SendsVideo: true}, want: "silent"},
		{tutor: Sample{SilentMS: 1500}, want: "other_silent tutor"},
		{student: Sample{Playback: froze, Loss: 0.3}, want: "loss"},
		{Sample{Playback: Playback{ConcealedMS: 300}}, Sample{UplinkLoss: 0.3}, "other_loss tutor"},
		{student: Sample{Playback: froze}, want: "device"},
		{student: Sample{Playback: Playback{ConcealedMS: 60}}},
	} {
		var ok Sample
		student := member("student", Sample{KeyframeRequests: 1, Loss: 0.3}, ok, ok, ok, test.student, test.student, ok)
		if got := causes(student, member("tutor", ok, ok, ok, ok, test.tutor, test.tutor, ok)); got != test.want {
			t.Errorf("got %q for %+v", got, test)
		}
	}
}

func TestAQueueIsNotBlamedForAnOutageOrAJoin(t *testing.T) {
	waits := Sample{PacerDelayMS: 201}
	for want, samples := range map[string][]Sample{
		"silent": {{}, {}, {PacerDelayMS: 400}, {SilentMS: 2478, PacerDelayMS: 321}, {SilentMS: 500}, {}},
		"":       {waits, {}},
		"queue":  {waits, waits, waits},
	} {
		if got := causes(member("sam", samples...)); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAnObserversOutageTroublesNobodyElse(t *testing.T) {
	parent := member("parent", Sample{}, Sample{SilentMS: 2000})
	parent.Role = "observer"
	if got := causes(member("sam", Sample{}, Sample{}), parent); got != "" {
		t.Error(got)
	}
}

func TestMergedSamplesAreNoAbsenceAndAGapIsOne(t *testing.T) {
	minute := func(s Sample) []Sample { return slices.Repeat([]Sample{s}, 30) }
	m := []Member{member("sam", slices.Concat(minute(Sample{}), minute(Sample{PausedStreams: 1}), minute(Sample{}))...)}
	spans := func() (text string) {
		Diagnose(m, 400)
		for _, i := range m[0].Incidents {
			text += fmt.Sprintf("[%s %v %v]", i.Cause, i.From.Sub(start), i.Until.Sub(start))
		}
		return text
	}
	if got := spans(); got != "[paused 1m0s 2m0s]" || len(m[0].Samples) != 6+30+6 {
		t.Fatal(got, len(m[0].Samples))
	}
	m[0].Samples = slices.Delete(m[0].Samples, 36, 38)
	if got := spans(); got != "[paused 1m0s 2m0s][away 2m0s 2m20s]" {
		t.Error(got)
	}
}

func TestAnIncidentHasItsWorstLossAndTheFreezesThatWereReportedAfterIt(t *testing.T) {
	failed := func(loss float64) Sample { return Sample{KeyframeRequests: 1, Refusals: 9, TokenBytes: 1, Loss: loss} }
	m := []Member{member("sam", Sample{}, Sample{}, Sample{}, failed(0.015), failed(0.15), failed(0.1), Sample{Playback: froze})}
	Diagnose(m, 400)
	if got := m[0].Incidents; len(got) != 1 || !strings.HasPrefix(got[0].Text, "15.0% loss") || got[0].Playback != froze {
		t.Errorf("%+v", got)
	}
	m[0].Samples = m[0].Samples[:len(m[0].Samples)-1]
	if Diagnose(m, 400); strings.Contains(m[0].Diagnosis, "froze") {
		t.Errorf("a keyframe passes for a freeze: %s", m[0].Diagnosis)
	}
}

func TestAnOutagesFreezeIsNotPutDownToTheTriesThatFollowIt(t *testing.T) {
	silent, lossy := Sample{SilentMS: 2000}, Sample{Loss: 0.2, KeyframeRequests: 1}
	m := []Member{member("sam", Sample{}, silent, silent, silent, silent, silent, lossy, lossy, Sample{Playback: Playback{Freezes: 1, FrozenMS: 11_000}})}
	m[0].Samples = slices.Delete(m[0].Samples, 4, 6)
	m[0].Events = append(m[0].Events, Event{Time: start.Add(10 * time.Second), Type: Failed})
	if got := causes(m...); got != "silent, away, loss" || m[0].Incidents[0].FrozenMS != 11_000 || !strings.Contains(m[0].Diagnosis, "their link was down") {
		t.Errorf("%s: %+v", got, m[0].Incidents)
	}
}

func TestThinningKeepsTheTotals(t *testing.T) {
	samples := member("sam", slices.Repeat([]Sample{{Loss: 0.3, Resends: 7, Playback: froze}, {}, {}}, 2000)...).Samples
	for _, most := range []int{900, 3999} {
		if thin := Thin(samples, most); len(thin) > most || total(thin) != total(samples) {
			t.Errorf("%d samples have %+v, want %+v", len(thin), total(thin), total(samples))
		}
	}
}

func TestANamesChangeOfDirectionEndsWithIt(t *testing.T) {
	m := []Member{member("sam", Sample{}, Sample{}), member("tutor", Sample{}, Sample{SilentMS: 2000})}
	m[1].Name = "a\u202eb"
	if Diagnose(m, 400); len(m[0].Incidents) != 1 || !strings.Contains(m[0].Incidents[0].Text, "\u2068a\u202eb\u2069") {
		t.Errorf("%+v", m[0].Incidents)
	}
}

func TestOnlySomeoneWhoseMediaAMemberGotIsBlamed(t *testing.T) {
	for notSentTo, want := range map[IDs][2]string{"bob sam": {"device", "device"}, "samuel": {"other_silent ann", "other_loss ann"}} {
		for i, theirs := range []Sample{{SilentMS: 2000, NotSentTo: notSentTo}, {UplinkLoss: 0.3, NotSentTo: notSentTo}} {
			if got := causes(member("sam", Sample{}, Sample{Playback: froze}), member("ann", Sample{}, theirs)); got != want[i] {
				t.Errorf("got %q for %+v", got, theirs)
			}
		}
	}
}

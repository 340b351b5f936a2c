package reach

import (
	"testing"
	"time"
)

const calmFor = 10 * time.Second

func cut(from, until time.Duration) link {
	return func(at time.Duration) bool { return at < from || at >= until }
}

// withoutMedia is a client who answers only probes.
func withoutMedia(own, toOwner link) trial {
	return trial{toOwner: own.and(toOwner), toStandby: own, rtt: ms}
}

func TestProbesGetFewerAsLossLasts(t *testing.T) {
	const from, lasts = calmFor + time.Second, 10 * time.Minute
	p := withoutMedia(cut(calmFor, from).and(loses(0.6, 1).from(from)), clean)
	p.goesOn = true
	_, sent := p.run(lasts)
	calm, early, late := sent.perSecond(0, calmFor), sent.perSecond(from, from+2*time.Second), sent.perSecond(from+22*time.Second, lasts)
	if late > early/2 || late > 2.5*calm || late < calm {
		t.Errorf("%.1f probes a second while calm, %.1f as the loss began, and %.1f later", calm, early, late)
	}
}

func TestACutIsStillProvenWhileTheProbesRest(t *testing.T) {
	const cutAt = calmFor + 4*runFor // well within a rest
	flap := flapping(300*ms, 200*ms)
	own := func(at time.Duration) bool { return at < calmFor || at >= cutAt || flap(at) }
	if at, _ := withoutMedia(own, cut(cutAt, time.Hour)).run(cutAt + 1200*ms); at < cutAt+3*unheardAfter {
		t.Errorf("a cut at %v is proven at %v: never, or with no rest", cutAt, at)
	}
}

func TestOneLongOutageLeavesTheProbesBrisk(t *testing.T) {
	const until = 2*calmFor + 200*ms
	if at, _ := withoutMedia(cut(calmFor, 2*calmFor), clean).run(3 * calmFor); at > 0 {
		t.Errorf("proven at %v", at)
	}
	var m Monitor
	now, contact := time.Now(), Contact{SinceFeedback: time.Hour}
	for at := calmFor; at < until; at += UnheardEvery {
		now, contact.SinceAny = now.Add(UnheardEvery), contact.SinceAny+UnheardEvery
		if m.Turn(now, contact, true).Probe && at >= 2*calmFor {
			contact.SinceAny, contact.Replies = 0, contact.Replies+1
		}
	}
	if now.Before(m.restsUntil) {
		t.Error("they rest")
	}
}

func TestALongSilenceDrawsFewProbesAndCanStillBeProven(t *testing.T) {
	const slow, back = calmFor + 2*time.Second, calmFor + 2960*ms
	at, sent := withoutMedia(cut(calmFor, back), cut(calmFor, time.Hour)).run(back + 1200*ms)
	if calm, late := sent.perSecond(0, calmFor), sent.perSecond(slow, back); late > 2.1*calm {
		t.Errorf("two relays send %.1f probes a second, where the owner sent %.1f while calm", late, calm)
	}
	if at == 0 {
		t.Error("the standby has no proof")
	}
}

func TestAClientWhoHasGoneDrawsFewerProbesStill(t *testing.T) {
	const gone, end = calmFor + 5*time.Second, calmFor + 25*time.Second
	if _, sent := withoutMedia(cut(calmFor, time.Hour), clean).run(end); sent.perSecond(gone, end) > 5 || sent.perSecond(gone, end) < 3 {
		t.Errorf("two relays send %.1f probes a second", sent.perSecond(gone, end))
	}
}

package allocate

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/track"
)

// sending returns a camera's encoding that has been measured.
func sending(rate unit.Rate, small, tutor bool) *Source {
	source := NewSource(track.Camera, small, tutor)
	source.SetNeeded(true)
	send(&source, rate, meter.Spans)
	return &source
}

func send(source *Source, rate unit.Rate, spans int) {
	for range spans {
		source.Add(int(rate.BytesIn(unit.Upkeep)))
		source.Upkeep(0)
	}
}

// oneCamera returns an Allocator that is short, since its camera does not fit.
func oneCamera(backlog time.Duration) (*Allocator, *Source) {
	var a Allocator
	source := NewSource(track.Camera, false, false)
	source.Add(1000)
	a.Add(new(Claim), View{Top: &source}, namedFlow{changes: new([]string)})
	for range 3 {
		a.Shed(0, Link{Usable: unit.Kbps, Backlog: backlog})
	}
	return &a, &source
}

func TestAVideoResumesNeitherAtOnceNorIntoItsOwnQueue(t *testing.T) {
	for name, c := range map[string]struct {
		after                  time.Duration
		congested, rival, want bool
	}{
		"at once":           {after: 100 * ms},
		"later":             {after: time.Second, want: true},
		"into a queue":      {after: time.Second, congested: true},
		"beside a download": {after: time.Second, congested: true, rival: true, want: true},
	} {
		a, _ := oneCamera(time.Second)
		link := Link{Usable: 9 * unit.Mbps, Measured: true, Congested: c.congested, Rival: c.rival}
		if resumed, _ := a.Raise(c.after, link); resumed != c.want {
			t.Errorf("%s: resumed is %v", name, resumed)
		}
	}
}

func TestAPublisherThatWasSlowedCountsAtItsNewRateWithinHalfASecond(t *testing.T) {
	a, source := oneCamera(0)
	send(source, 1400*unit.Kbps, meter.Spans)
	send(source, 400*unit.Kbps, 4)
	if demand := a.Demand(); demand > 500*unit.Kbps {
		t.Errorf("it counts as %v", demand)
	}
}

func TestAPassingSqueezePausesNothingButALastingOneDoes(t *testing.T) {
	a, _ := oneCamera(0)
	a.Shed(0, Link{Usable: 9 * unit.Mbps})
	squeeze := Link{Usable: a.Demand() * 0.8, Backlog: 300 * ms}
	lasted := time.Duration(0)
	for ; !a.Shed(0, squeeze) && lasted < time.Minute; lasted += unit.Upkeep {
	}
	if lasted < 500*ms || lasted > time.Second {
		t.Errorf("it paused after %v", lasted)
	}
}

func TestOnlyAQueueThatRecursSlowsPublishersWhoseMediaJustFits(t *testing.T) {
	for apart, want := range map[time.Duration]bool{3 * time.Second: true, 20 * time.Second: false} {
		var a Allocator
		a.Add(new(Claim), View{Top: sending(unit.Mbps, false, false)}, nil)
		a.OnCongestion(time.Minute)
		a.OnCongestion(time.Minute + apart)
		a.Shed(time.Minute+apart, Link{Estimate: 1050 * unit.Kbps, Usable: 1050 * unit.Kbps, Congested: true})
		if a.Short() != want {
			t.Errorf("with queues %v apart, short is %v", apart, a.Short())
		}
	}
}

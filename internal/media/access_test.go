package media

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestAccessOutranksViewsAndTheClientsOwnSwitches(t *testing.T) {
	p := newPresentation(t)
	p.presenter.config.ID = "tom"
	for _, c := range []struct {
		presenter, viewer Access
		seen              []uint32
	}{
		{Access{}, Access{}, []uint32{largeCamera, screen}},
		{Access{Denied: track.SetOf(track.Screen)}, Access{}, []uint32{largeCamera}},
		{Access{}, Access{Hidden: []string{"tom"}}, nil},
		{Access{}, Access{Hidden: []string{"ann"}, Watcher: true}, []uint32{largeCamera, screen}},
	} {
		p.presenter.SetAccess(p.now, c.presenter)
		p.viewer.SetAccess(p.now, c.viewer)
		p.presenter.SetOff(p.now, nil)
		p.view(track.Camera, track.Large)
		p.view(track.Screen, track.Large)
		if _, seen := p.play(); !slices.Equal(seen, c.seen) {
			t.Errorf("%+v: the viewer got %v", c, seen)
		}
	}
}

func TestNothingIsResentOnceAccessHasEnded(t *testing.T) {
	for name, end := range map[string]func(*presentation){
		"":       func(*presentation) {},
		"denied": func(p *presentation) { p.presenter.SetAccess(p.now, Access{Denied: track.AllSources}) },
		"hidden": func(p *presentation) { p.viewer.SetAccess(p.now, Access{Hidden: []string{""}}) },
	} {
		p := newPresentation(t)
		p.view(track.Camera, track.Large)
		p.play()
		p.viewer.ReceiveRTCP(p.now, wire.AppendNACK(nil, 1, largeCamera, []uint16{p.seq - 30}))
		end(p)
		clear(p.seen.packets)
		p.viewer.ReceiveRTCP(p.now, wire.AppendNACK(nil, 1, largeCamera, []uint16{p.seq - 29}))
		for until := p.now + time.Second/10; p.now < until; p.now += TickInterval {
			p.room.Tick(p.now)
		}
		if (len(p.seen.packets) > 0) != (name == "") {
			t.Errorf("%q: the viewer got %v", name, p.seen.packets)
		}
	}
}

func TestNobodyStartsAtAKeyframeFromWhileItsPublisherWasHidden(t *testing.T) {
	p := newPresentation(t)
	p.viewer.SetAccess(p.now, Access{Hidden: []string{""}})
	p.play()
	p.seq++
	p.publish(largeCamera, true)
	p.now += 100 * ms
	p.viewer.SetAccess(p.now, Access{})
	p.view(track.Camera, track.Large)
	for until := p.now + 100*ms; p.now < until; p.now += TickInterval {
		p.room.Tick(p.now)
	}
	if len(p.seen.packets) > 0 {
		t.Errorf("the viewer got %v", p.seen.packets)
	}
	if _, seen := p.play(); !slices.Contains(seen, largeCamera) {
		t.Error("the camera never started")
	}
}

package lesson

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestOfTwoLiveDevicesTheYoungerStaysIfItAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		age           time.Duration
		answers       bool
		first, second protocol.Code
	}{
		"a younger one":                  {0, true, protocol.CodeReplaced, "accepted"},
		"a dial that was given up":       {0, false, "accepted", protocol.CodeUnavailable},
		"an older one":                   {time.Hour, true, "accepted", protocol.CodeReplaced},
		"an older one, beside a silence": {time.Hour, false, "accepted", protocol.CodeUnavailable},
	} {
		p := newPair(t)
		first := p.connect()
		second := p.join("phone", c.age)
		pings := emitted[Ping](p.a)
		if len(pings) != 1 || (pings[0].Channel == second) != (c.age == 0) || p.a.verdict(second) != "" {
			t.Fatalf("%s: it has pinged %+v", name, pings)
		}
		if p.a.Pong(pings[0].Channel, pings[0].ID, c.answers); p.a.verdict(first) != c.first || p.a.verdict(second) != c.second {
			t.Errorf("%s: they are %q and %q", name, p.a.verdict(first), p.a.verdict(second))
		}
	}
}

func TestAConnectedClientWithNoChannelRefusesNobodyForGood(t *testing.T) {
	p := newPair(t)
	page := p.connect()
	p.a.Closed(page)
	if reloaded := p.join("reloaded", time.Hour); p.a.verdict(reloaded) != protocol.CodeUnavailable || page.session.stage == ended {
		t.Errorf("it is %q; the session's stage is %v", p.a.verdict(reloaded), page.session.stage)
	}
}

func TestAStandbyEndsAReplacedDevicesSessionBeforeItSendsARoute(t *testing.T) {
	p := newPair(t)
	p.connect()
	laptop := p.channel("laptop", time.Minute)
	laptop.Join.Connection = p.b.sessions[0].id
	p.b.Resume(laptop)
	p.b.Admitted(laptop, Admission{})
	p.write(func(r *room.Room) {
		r.SetDevices(map[string]room.Device{"ann": p.a.device("ann").Confirm("ann/phone", r.Revision)})
		r.Promote("b", 2)
	})
	if p.b.verdict(laptop) != protocol.CodeReplaced || len(p.b.sent(laptop, protocol.TypeRoute)) != 1 {
		t.Errorf("it is %q, with the routes %+v", p.b.verdict(laptop), p.b.sent(laptop, protocol.TypeRoute))
	}
}

func TestTheNextOwnerStoresADeviceThatTheLastDidNot(t *testing.T) {
	p := newPair(t)
	c := p.connect()
	p.write(func(r *room.Room) { r.Promote("b", 2) })
	if device := p.b.Presence().Devices["ann"]; !device.Confirmed || device.Client != c.Client() || len(p.a.Presence().Devices) > 0 {
		t.Errorf("the new owner has %+v, and the former %+v", device, p.a.Presence().Devices)
	}
}

func TestADeviceKeepsOutEveryClientThatHadItsRouteEarlier(t *testing.T) {
	p := newPair(t)
	p.connect()
	phone := p.join("phone", 0)
	p.a.Pong(phone, emitted[Ping](p.a)[0].ID, true)
	p.stored.SetDevices(p.a.Presence().Devices)
	p.stored.Clients = nil
	if !p.stored.IsReplaced("ann/reloaded", 1) || !p.stored.IsReplaced("ann/laptop", 1) {
		t.Errorf("the record has %+v", p.stored.Devices)
	}
}

func TestOfTwoDevicesInTheirFirstJoinTheYoungerStaysThoughItHadItsRouteFirst(t *testing.T) {
	p := newPair(t)
	dial := protocol.Join{Token: "token", Client: "phone-01", Seen: protocol.Seen{Epoch: p.stored.Epoch, Revision: p.stored.Revision, First: true}}
	laptop := p.connect()
	p.write(func(r *room.Room) { r.SetDevices(p.a.Presence().Devices) })
	phone := p.channel(dial.Client, time.Second)
	dial, _ = protocol.ParseOpening(dial.Opening())
	phone.Join.Seen = dial.Seen
	if refusal := Admissible(p.stored, phone.Claims, phone.Client(), dial.Seen); refusal != nil {
		t.Fatal(refusal)
	}
	p.a.Join(phone)
	p.write(func(r *room.Room) { r.AddClients([]string{phone.Client()}) })
	p.a.Admitted(phone, Admission{Record: p.stored.Clone(), Route: p.route()})
	for _, ping := range emitted[Ping](p.a) {
		p.a.Pong(ping.Channel, ping.ID, true)
	}
	if p.a.verdict(phone) != "accepted" || p.a.verdict(laptop) != protocol.CodeReplaced {
		t.Errorf("the younger is %q, and the older %q", p.a.verdict(phone), p.a.verdict(laptop))
	}
}

func TestADialFromBeforeAWelcomeReplacesNoSessionThatHasTakenIt(t *testing.T) {
	for name, c := range map[string]struct{ replied, first, replaces bool }{
		"it was given up at the welcome": {replied: true, first: true},
		"the welcome is stuck":           {first: true, replaces: true},
		"the client starts again":        {replied: true, replaces: true},
	} {
		p := newPair(t)
		welcomed := p.join("laptop", 0)
		if c.replied {
			p.a.Receive(welcomed, protocol.Message{Type: protocol.TypeView})
		}
		late := p.channel("laptop", time.Second)
		late.Join.Seen.First = c.first
		p.admit(late)
		if (p.a.verdict(late) == "accepted") != c.replaces || welcomed.attached() == c.replaces {
			t.Errorf("%s: they are %q and %q", name, p.a.verdict(welcomed), p.a.verdict(late))
		}
	}
}

func TestADialThatLandsAfterItsClientHasLeftBringsNobodyBack(t *testing.T) {
	for name, c := range map[string]struct {
		client           string
		inFlight, enters bool
	}{
		"it comes after the leave":      {client: "laptop"},
		"the store admits it only then": {client: "laptop", inFlight: true},
		"the page was reloaded":         {client: "reloaded", enters: true},
	} {
		p := newPair(t)
		welcomed, late := p.join("laptop", 0), p.channel(c.client, time.Second)
		late.Join.Seen.First = true
		if c.inFlight {
			p.a.Join(late)
		}
		p.a.Receive(welcomed, protocol.Message{Type: protocol.TypeLeave})
		if c.inFlight {
			p.a.Admitted(late, Admission{Record: p.a.record})
		} else {
			p.admit(late)
		}
		if isBack := p.a.sessionOf(late.Claims.Member) != nil; isBack != c.enters {
			t.Errorf("%s: its verdict is %q", name, p.a.verdict(late))
		}
	}
}

package plan

import (
	"fmt"
	"maps"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// fixture is the Planner of relay n0, among peers that answer each ping with a set report.
type fixture struct {
	*Planner
	now       time.Duration
	health    Health
	reports   map[string]detect.Report // a peer without one is silent
	storeless bool
	revision  int64
}

func newFixture(relays int) *fixture {
	f := &fixture{now: time.Hour, health: Health{Capacity: 4500, Cores: 8}, reports: map[string]detect.Report{}}
	f.Planner = New(f.now, store.Relay{Name: "n0"})
	f.SetRelays(ringOf(relays, "").relays)
	for i := 1; i < relays; i++ {
		f.reports[fmt.Sprint("n", i)] = detect.Report{Limit: 3000, Capacity: 4500, Cores: 8}
	}
	f.run(time.Second)
	return f
}

func (f *fixture) run(d time.Duration) {
	for end := f.now + d; f.now < end; {
		f.now += detect.TickEvery
		if f.storeless {
			f.StoreProbed(0, false)
		} else {
			f.StoreProbed(f.now, true)
		}
		for _, ping := range f.Tick(f.now, f.health) {
			report, answers := f.reports[ping.To]
			var word detect.Testimony
			for _, name := range ping.About {
				if _, heard := f.reports[name]; !heard {
					word.Silent = append(word.Silent, name)
				}
			}
			if answers {
				f.Peers.Pong(f.now, ping.To, report, word)
			}
		}
	}
}

// write gives the planner a room as the store's next revision.
func (f *fixture) write(r room.Room) {
	f.revision++
	r.Revision, r.Predecessor = f.revision, ""
	f.Put(f.now, f.Latest(r))
}

func (f *fixture) room(id string) room.Room {
	r, _ := f.Room(id)
	return r.Clone()
}

// upkeep does a round in which every listed client is connected to every relay, and returns how many rooms it wrote.
func (f *fixture) upkeep() int { return len(f.upkeepWith(nil, false).Write) }

func (f *fixture) upkeepWith(given map[string]room.Presence, storeBusy bool) Chores {
	f.run(UpkeepEvery)
	presence := map[string]room.Presence{}
	for _, id := range f.Tended() {
		r := f.room(id)
		presence[id] = room.Presence{Epoch: r.Epoch, Clients: r.Clients, Ready: r.Clients}
	}
	maps.Copy(presence, given)
	chores := f.Upkeep(f.now, noon, presence, storeBusy)
	for _, id := range chores.Write {
		r := f.room(id)
		f.Tend(noon, &r, chores, presence[id])
		f.write(r)
	}
	return chores
}

// running returns a room with all of its members present, on an owner and its standbys.
func running(id string, members int, owner string, standbys ...string) room.Room {
	r := room.Room{ID: id, Epoch: 1, Owner: owner, Created: noon, Members: make([]room.Member, members)}
	for i := range members {
		r.Clients = append(r.Clients, fmt.Sprint("client", i))
	}
	r.SetStandbys(standbys)
	return r
}

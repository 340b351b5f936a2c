package plan

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestOnlyAChangeOfDeviceCostsAWrite(t *testing.T) {
	const laptop, phone = "ann/laptop", "ann/phone"
	inUse := room.Device{}.Confirm(laptop, 1)
	for name, c := range map[string]struct {
		before           room.Device
		client           string
		leaves, givenUp  bool
		writes, replaces bool
	}{
		"the first":       {client: phone},
		"another":         {before: inUse, client: phone, writes: true, replaces: true},
		"come and gone":   {before: inUse, client: phone, leaves: true, writes: true, replaces: true},
		"given up":        {before: inUse, client: phone, givenUp: true},
		"the same client": {before: inUse, client: laptop},
		"after a leave":   {before: inUse.Leave(laptop), client: phone},
	} {
		t.Run(name, func(t *testing.T) {
			f, r := newFixture(1), running("r", 0, "n0")
			r.Members, r.Devices, r.Clients = []room.Member{{ID: "ann"}}, map[string]room.Device{"ann": c.before}, nil
			r.AddClients([]string{c.client})
			f.write(r)
			present := room.Presence{Clients: r.Clients}
			if device := r.Devices["ann"].Confirm(c.client, 5); c.leaves {
				present = room.Presence{Devices: map[string]room.Device{"ann": device.Leave(c.client)}}
			} else if !c.givenUp {
				present.Devices = map[string]room.Device{"ann": device}
			}
			wrote := len(f.upkeepWith(map[string]room.Presence{"r": present}, false).Write) > 0
			if replaced := f.room("r").IsReplaced(laptop, 1); replaced != c.replaces || wrote != c.writes {
				t.Errorf("replaced: %v, written: %v", replaced, wrote)
			}
			if again := f.upkeepWith(map[string]room.Presence{"r": present}, false).Write; len(again) > 0 {
				t.Error("the room is written again")
			}
		})
	}
}

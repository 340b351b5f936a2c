package plan

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
)

func TestOnlyAClearlyYoungerClientThatHasShownItselfReplacesAnAbsentOne(t *testing.T) {
	const laptop, phone = "ann/laptop", "ann/phone"
	for name, c := range map[string]struct {
		newcomer                  room.Stay
		left, cameFirst, replaced bool
	}{
		"younger":         {newcomer: room.Stay{Client: phone, Shown: true}, replaced: true},
		"come and gone":   {newcomer: room.Stay{Client: phone, Shown: true, Ended: true, Left: true}, replaced: true},
		"given up":        {newcomer: room.Stay{Client: phone}},
		"older":           {newcomer: room.Stay{Client: phone, Shown: true, Age: time.Minute}},
		"close together":  {newcomer: room.Stay{Client: phone, Shown: true, Age: 10 * time.Second}},
		"another member":  {newcomer: room.Stay{Client: "bob/phone", Shown: true}},
		"the same client": {newcomer: room.Stay{Client: laptop, Shown: true}},
		"here before it":  {newcomer: room.Stay{Client: phone, Shown: true}, cameFirst: true},
		"after a leave":   {newcomer: room.Stay{Client: phone, Shown: true}, left: true},
	} {
		t.Run(name, func(t *testing.T) {
			before, r := newFixture(1), running("r", 0, "n0")
			r.Members, r.Clients = []room.Member{{ID: "ann"}, {ID: "bob"}}, []string{laptop}
			before.write(r)
			before.run(10 * time.Second)
			before.upkeepWith(map[string]room.Presence{"r": {Stays: []room.Stay{{Client: laptop, Ended: true, Left: c.left}}}}, false)

			// The next owner has only the record.
			f, r := newFixture(1), before.room("r")
			r.Clients = []string{c.newcomer.Client}
			f.write(r)
			if !c.cameFirst {
				c.newcomer.Found = r.Rivals(c.newcomer.Client)
			}
			present := room.Presence{Stays: []room.Stay{c.newcomer}}
			if !c.newcomer.Ended {
				present.Clients = r.Clients
			}
			wrote := len(f.upkeepWith(map[string]room.Presence{"r": present}, false).Write) > 0
			if replaced := f.room("r").IsReplaced(laptop); replaced != c.replaced || wrote != c.replaced {
				t.Errorf("replaced: %v, written: %v", replaced, wrote)
			}
			if again := f.upkeepWith(map[string]room.Presence{"r": present}, false).Write; len(again) > 0 {
				t.Error("the room is written again")
			}
		})
	}
}

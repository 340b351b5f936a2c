package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func applyRoomChange(c roomBody, record *room.Room) error {
	if err := applyBudgetChange(c.Budget, &record.Budget); err != nil {
		return within("budget", err)
	}
	applyMetadata(c.Metadata, record)
	if c.Region != nil {
		if record.Region = *c.Region; record.Region != "" {
			if err := room.ValidateID("region", record.Region); err != nil {
				return err
			}
		}
	}
	if err := c.applyRules(&record.Rules); err != nil || c.Members == nil {
		return err
	}
	if len(c.Members) > room.MaxMembers+room.MaxObservers+room.MaxAssistants {
		return room.ErrFull
	}
	indexOf := func(id string) int {
		return slices.IndexFunc(c.Members, func(m MemberChange) bool { return m.ID == id })
	}
	record.Members = slices.DeleteFunc(record.Members, func(m room.Member) bool { return indexOf(m.ID) < 0 })
	for i, m := range c.Members {
		field := fmt.Sprintf("members[%d]", i)
		if indexOf(m.ID) != i {
			return invalid(field+".id", "is listed twice")
		}
		if err := applyMember(m, record); err != nil {
			return within(field, err)
		}
	}
	return record.CheckSize()
}

func applyBudgetChange(c BudgetChange, b *media.Budget) error {
	if c.Ratio != nil {
		b.Ratio = *c.Ratio
	}
	if c.BurstBytes != nil {
		b.BurstBytes = *c.BurstBytes
	}
	if c.MaxAgeMS != nil {
		ms := min(max(*c.MaxAgeMS, -1), math.MaxInt32) // so that it cannot wrap into range
		b.MaxAge = time.Duration(ms) * time.Millisecond
	}
	wrong, ok := errors.AsType[*media.RangeError](b.Validate())
	if !ok {
		return nil
	}
	field, least, most := wrong.Field, wrong.Min, wrong.Max
	if age, isAge := least.(time.Duration); isAge {
		field, least, most = field+"_ms", age.Milliseconds(), most.(time.Duration).Milliseconds()
	}
	return &room.FieldError{Field: field, Problem: fmt.Sprintf("must be from %v to %v", least, most)}
}

func (s *server) roomOf(record room.Room) Room {
	members := make([]Member, len(record.Members))
	for i, m := range record.Members {
		members[i] = memberOf(m)
		members[i].Version = versionOf(record, m).String()
	}
	return Room{
		ID: record.ID, Created: record.Created, Members: members, Budget: budgetOf(record.Budget),
		Region: record.Region, Owner: record.Owner, Standby: record.Standby, Epoch: record.Epoch,
		Opens: record.Opens, Closes: record.Closes, NeedsTutor: record.NeedsTutor, Record: record.Record,
		Video: cmp.Or(record.Video, room.Balanced), Metadata: json.RawMessage(record.Metadata),
	}
}

func budgetOf(b media.Budget) Budget {
	return Budget{Ratio: b.Ratio, BurstBytes: b.BurstBytes, MaxAgeMS: int(b.MaxAge.Milliseconds())}
}

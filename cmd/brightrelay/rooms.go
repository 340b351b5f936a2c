package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/store/room"
)

type roomsCommand struct {
	Admin admin `embed:""`

	List   roomsList   `cmd:"" help:"List all rooms."`
	Show   roomsShow   `cmd:"" help:"Show a room and its members."`
	Create roomsCreate `cmd:"" help:"Create a room, or change what is named of one that exists."`
	Delete roomsDelete `cmd:"" help:"End a lesson and delete its room."`
	Budget roomsBudget `cmd:"" help:"Change a room's repair budget, and show the values in force."`
	Stats  roomsStats  `cmd:"" help:"Show how each person's link is doing."`

	Attendance roomsAttendance `cmd:"" help:"Show who has been in a room, and when."`
	Lessons    roomsLessons    `cmd:"" help:"List a room's lessons, the latest first."`
	End        roomsEnd        `cmd:"" help:"End the running lesson, and keep the members and their tokens."`
	Report     roomsReport     `cmd:"" help:"Explain each member's quality in a lesson, also of a room that has been deleted."`
}

type roomArg struct {
	Room string `arg:"" help:"The room's ID."`
}

type budgetFlags struct {
	Ratio      *float64       `help:"Resent bytes allowed for each byte of media."`
	BurstBytes *int           `help:"The most that can be saved up."`
	MaxAge     *time.Duration `help:"No packet is resent later than this, such as 400ms."`
}

func (f budgetFlags) Validate() error {
	if f.MaxAge != nil && *f.MaxAge%time.Millisecond != 0 {
		return errors.New("--max-age must be whole milliseconds")
	}
	return nil
}

func (f budgetFlags) change() api.BudgetChange {
	change := api.BudgetChange{Ratio: f.Ratio, BurstBytes: f.BurstBytes}
	if f.MaxAge != nil {
		change.MaxAgeMS = new(int(f.MaxAge.Milliseconds()))
	}
	return change
}

type roomsList struct{}

func (roomsList) Run(parent *roomsCommand) error {
	all := api.RoomPage{Rooms: []api.Room{}}
	for more := true; more; more = all.Next != "" {
		page, err := ask(&parent.Admin, func(ctx context.Context, c *api.Client) (api.RoomPage, error) {
			return c.Rooms(ctx, all.Next, api.MaxPageSize)
		})
		if err != nil {
			return err
		}
		all.Rooms, all.Next = append(all.Rooms, page.Rooms...), page.Next
		all.Unreadable = append(all.Unreadable, page.Unreadable...)
	}
	err := show(&parent.Admin, all, func(w io.Writer, all api.RoomPage) { printRooms(w, all.Rooms...) })
	if len(all.Unreadable) > 0 {
		err = errors.Join(err, fmt.Errorf("the list leaves out the rooms %q, because their records cannot be read", all.Unreadable))
	}
	return err
}

type roomsShow struct {
	roomArg
	Settle bool `help:"After a change has failed: make sure that it cannot take effect later, if the room does not show it."`
}

func (r roomsShow) Run(parent *roomsCommand) error {
	return askAndShow(&parent.Admin, func(ctx context.Context, c *api.Client) (api.Room, error) {
		if r.Settle {
			return c.SettledRoom(ctx, r.Room)
		}
		return c.Room(ctx, r.Room)
	}, printRoom)
}

type roomsCreate struct {
	roomArg
	budgetFlags
	Region     *string    `help:"Where its lessons run. An empty one leaves that open."`
	Opens      *timeBound `placeholder:"TIME" help:"Nobody can join before this time, such as 2027-03-01T16:00:00+01:00. An empty one lifts the bound."`
	Closes     *timeBound `placeholder:"TIME" help:"The lesson ends at this time. An empty one lifts the bound."`
	NeedsTutor *bool      `negatable:"" help:"Students reach each other only while a tutor is in the lesson."`
	Record     *bool      `negatable:"" help:"Record its lessons."`
	Video      room.Video `placeholder:"SETTING" help:"What its cameras spend on their pictures: best, balanced or thrifty. A new room has balanced."`
	Metadata   string     `placeholder:"JSON" help:"An object of up to 4 KiB that its events carry, or null to remove that."`
}

// timeBound is an RFC 3339 time, or empty for the zero time.
type timeBound time.Time

func (b *timeBound) UnmarshalText(text []byte) error {
	if len(text) > 0 && (*time.Time)(b).UnmarshalText(text) != nil {
		return fmt.Errorf("%q is not a time such as 2027-03-01T16:00:00+01:00", text)
	}
	return nil
}

func (r roomsCreate) Run(parent *roomsCommand) error {
	if r.Metadata != "" && !json.Valid([]byte(r.Metadata)) {
		return errors.New(`--metadata must be JSON, such as '{"booking": 17}'`)
	}
	return askAndShow(&parent.Admin, func(ctx context.Context, c *api.Client) (api.Room, error) {
		return c.PutRoom(ctx, r.Room, api.RoomChange{
			Budget: r.change(), Region: r.Region, Opens: (*time.Time)(r.Opens), Closes: (*time.Time)(r.Closes), NeedsTutor: r.NeedsTutor, Record: r.Record,
			Video: r.Video, Metadata: json.RawMessage(r.Metadata),
		})
	}, printRoom)
}

type roomsDelete struct{ roomArg }

func (r roomsDelete) Run(parent *roomsCommand) error {
	return order(&parent.Admin, func(ctx context.Context, c *api.Client) error {
		return c.DeleteRoom(ctx, r.Room)
	}, r.Room+" is deleted")
}

type roomsBudget struct {
	roomArg
	budgetFlags
}

func (r roomsBudget) Run(parent *roomsCommand) error {
	return askAndShow(&parent.Admin, func(ctx context.Context, c *api.Client) (api.Budget, error) {
		return c.SetBudget(ctx, r.Room, r.change())
	}, func(w io.Writer, b api.Budget) { fmt.Fprintf(w, "%s\n%s\n", budgetHeading, budgetCells(b)) })
}

type roomsStats struct{ roomArg }

func (r roomsStats) Run(parent *roomsCommand) error {
	return askAndShow(&parent.Admin, func(ctx context.Context, c *api.Client) (api.LessonStats, error) {
		return c.Stats(ctx, r.Room)
	}, printStats)
}

const budgetHeading = "RATIO\tBURST BYTES\tMAX AGE"

func budgetCells(b api.Budget) string {
	return fmt.Sprintf("%g\t%d\t%dms", b.Ratio, b.BurstBytes, b.MaxAgeMS)
}

func printRooms(w io.Writer, rooms ...api.Room) {
	fmt.Fprintln(w, "ROOM\tMEMBERS\tOWNER\tSTANDBY\tEPOCH\t"+budgetHeading)
	for _, r := range rooms {
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%d\t%s\n",
			r.ID, len(r.Members), cmp.Or(r.Owner, "-"), cmp.Or(r.Standby, "-"), r.Epoch, budgetCells(r.Budget))
	}
}

func printRoom(w io.Writer, r api.Room) {
	printRooms(w, r)
	gap := "\n"
	line := func(isSet bool, name string, value any) {
		if isSet {
			fmt.Fprintf(w, "%s%s: %v\n", gap, name, value)
			gap = ""
		}
	}
	line(r.Region != "", "region", r.Region)
	line(!r.Opens.IsZero(), "opens", r.Opens.Format(time.RFC3339))
	line(!r.Closes.IsZero(), "closes", r.Closes.Format(time.RFC3339))
	line(r.NeedsTutor, "needs tutor", true)
	line(r.Record, "record", true)
	line(r.Video != "" && r.Video != room.Balanced, "video", r.Video)
	line(len(r.Metadata) > 0, "metadata", string(r.Metadata))
	if len(r.Members) > 0 {
		fmt.Fprintln(w)
		printMembers(w, r.Members...)
	}
}

// printStats shows each person's latest link state, and their counts over all samples.
func printStats(w io.Writer, stats api.LessonStats) {
	fmt.Fprintln(w, "MEMBER\tCONNECTED\tESTIMATE\tLOSS DOWN\tLOSS UP\tRTT\tRESENDS\tREFUSALS\tPAUSED STREAMS")
	for _, person := range stats.People {
		var last api.Sample
		var resends, refusals int
		for _, last = range person.Samples {
			resends, refusals = resends+last.Resends, refusals+last.Refusals
		}
		loss := fmt.Sprintf("%.1f%%", 100*last.Loss)
		if last.LossUnknown {
			loss = "unknown"
		}
		fmt.Fprintf(w, "%s\t%t\t%d kbit/s\t%s\t%.1f%%\t%dms\t%d\t%d\t%d\n", person.ID, person.Connected,
			last.EstimateBps/1000, loss, 100*last.UplinkLoss, last.RTTMS, resends, refusals, last.PausedStreams)
	}
}

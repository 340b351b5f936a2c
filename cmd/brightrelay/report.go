package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/room"
)

type roomsReport struct {
	roomArg
	From   time.Time `and:"period" xor:"which" placeholder:"TIME" help:"The start of a period, such as 2027-03-01T16:00:00+01:00. Default: the room's latest lesson."`
	Until  time.Time `and:"period" placeholder:"TIME" help:"Its end, at most 12 hours later."`
	Lesson *string   `xor:"which" placeholder:"ID" help:"One lesson, by the ID that its events have."`
}

func (r roomsReport) Run(parent *roomsCommand) error {
	lesson, err := room.ParseLessonID("--lesson", *cmp.Or(r.Lesson, new("")))
	if r.Lesson != nil && (err != nil || lesson.Room != r.Room) {
		return cmp.Or(err, errors.New("--lesson is of another room"))
	}
	return askAndShow(&parent.Admin, func(ctx context.Context, c *apiclient.Client) (quality.Report, error) {
		if r.Lesson != nil {
			return c.LessonReport(ctx, lesson)
		}
		return c.Report(ctx, r.Room, quality.Period{From: r.From, Until: r.Until})
	}, printReport)
}

func printReport(w io.Writer, r quality.Report) {
	stamp := func(t time.Time) string { return t.Local().Format(time.RFC3339) }
	if len(r.Members) == 0 {
		fmt.Fprintln(w, "Nobody was in the room.")
	} else {
		fmt.Fprintf(w, "From %s until %s\n", stamp(r.From), stamp(r.Until))
	}
	if r.Sent.Total() > 0 {
		fmt.Fprintf(w, "Sent: %v\n", r.Sent)
	}
	for _, m := range r.Members {
		fmt.Fprintf(w, "\n%s (%s): %s\n", cmp.Or(m.Name, m.ID), m.ID, m.Diagnosis)
		for _, i := range m.Incidents {
			fmt.Fprintf(w, "  %s\t%v\t%s", i.From.Local().Format(time.TimeOnly), i.Until.Sub(i.From).Round(time.Second), i.Text)
			if i.Playback != (quality.Playback{}) {
				fmt.Fprintf(w, " Frozen: %v. Sound filled in: %v.", milliseconds(int64(i.FrozenMS)), milliseconds(int64(i.ConcealedMS)))
			}
			fmt.Fprintln(w)
		}
	}
	if len(r.Lessons) > 1 || len(r.Lessons) > len(r.Members) {
		fmt.Fprintln(w, "\nThe room's lessons:")
		for _, lesson := range r.Lessons {
			fmt.Fprintf(w, "  --from %s --until %s\n", stamp(lesson.From), stamp(lesson.Until.Add(time.Second)))
		}
	}
	for _, source := range r.Missing {
		fmt.Fprintf(w, "Could not be read, so something may be missing: %s\n", source)
	}
}

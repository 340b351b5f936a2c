package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
)

type roomsAttendance struct {
	roomArg
	period
}

type period struct {
	From  time.Time `placeholder:"TIME" help:"Leave out what was before this, such as 2027-03-01T00:00:00Z."`
	Until time.Time `placeholder:"TIME" help:"Leave out what was after this."`
}

func (r roomsAttendance) Run(parent *roomsCommand) error {
	return askAndShow(&parent.Admin, func(ctx context.Context, c *apiclient.Client) (apiclient.Attendance, error) {
		return c.AttendanceIn(ctx, r.Room, r.From, r.Until)
	}, printAttendance)
}

func printAttendance(w io.Writer, all apiclient.Attendance) {
	fmt.Fprintln(w, "MEMBER\tIN ALL\tFROM\tUNTIL\tNOTE")
	for _, m := range all.Members {
		total := (time.Duration(m.Seconds) * time.Second).String()
		for _, stay := range m.Stays {
			var notes []string
			if stay.Ongoing {
				notes = append(notes, "ongoing")
			}
			if stay.Estimated {
				notes = append(notes, "estimated")
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", m.ID, total, stay.From.Format(time.RFC3339), stay.Until.Format(time.RFC3339), strings.Join(notes, ", "))
			total = ""
		}
	}
}

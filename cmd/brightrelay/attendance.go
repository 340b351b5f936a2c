package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/api"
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

type roomsLessons struct {
	roomArg
	period
}

func (r roomsLessons) Run(parent *roomsCommand) error {
	all := apiclient.LessonPage{Lessons: []apiclient.Lesson{}}
	for more := true; more; more = all.Next != "" {
		page, err := ask(&parent.Admin, func(ctx context.Context, c *apiclient.Client) (apiclient.LessonPage, error) {
			return c.Lessons(ctx, r.Room, apiclient.LessonQuery{From: r.From, Until: r.Until, After: all.Next, Limit: api.MaxLessons})
		})
		if err != nil {
			return err
		}
		all.Lessons, all.Next = append(all.Lessons, page.Lessons...), page.Next
	}
	return show(&parent.Admin, all, printLessons)
}

func printLessons(w io.Writer, page apiclient.LessonPage) {
	fmt.Fprintln(w, "LESSON\tSTARTED\tLENGTH\tMEMBERS")
	for _, l := range page.Lessons {
		length, members := "ongoing", []string{}
		if !l.Ended.IsZero() {
			length = l.Ended.Sub(l.Started).Round(time.Second).String()
		}
		for _, m := range l.Attendance.Members {
			members = append(members, m.ID)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", l.ID, l.Started.Format(time.RFC3339), length, strings.Join(members, ", "))
	}
}

type roomsEnd struct{ roomArg }

func (r roomsEnd) Run(parent *roomsCommand) error {
	return order(&parent.Admin, func(ctx context.Context, c *apiclient.Client) error { return c.EndLesson(ctx, r.Room) }, r.Room+" has no lesson now")
}

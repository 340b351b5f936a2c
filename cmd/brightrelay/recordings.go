package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/recording"
	"github.com/brightbay/brightrelay/internal/store/room"
)

type recordingsCommand struct {
	List     listRecordings   `cmd:"" help:"List the rooms that have recordings, or one room's recordings."`
	Manifest showManifest     `cmd:"" help:"Print a room's segments and gaps, as JSON."`
	Export   exportRecording  `cmd:"" help:"Make one playable file of a lesson, by default the latest, through ffmpeg."`
	Link     linkRecording    `cmd:"" help:"Print a link to a lesson's video, and whether that is ready."`
	Erase    eraseRecordings  `cmd:"" help:"Remove the recordings and reports of a room, a lesson or a member, for good."`
	Expire   expireRecordings `cmd:"" help:"Remove the recordings that are older than a limit, for good."`
}

// inArchive holds the flag of the commands that need only the archive.
type inArchive struct {
	Archive string `env:"BRIGHTRELAY_ARCHIVE" required:"" placeholder:"PLACE" help:"A directory, or s3://BUCKET/PREFIX with its keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."`
}

func (c *inArchive) openRoom(id string) (archive.Archive, error) {
	if err := room.ValidateID("room", id); err != nil {
		return nil, err
	}
	return archive.Open(c.Archive)
}

// whichLesson holds the flags that choose one of a room's lessons.
type whichLesson struct {
	Lesson *string `xor:"which" placeholder:"ID" help:"Only this lesson, as events and 'recordings list ROOM' name it."`
	Number *int    `xor:"which" placeholder:"N" help:"Only the lesson that 'recordings list ROOM' gives this number."`
	Last   bool    `xor:"which" help:"Only the latest lesson that was recorded."`
}

// read gives the chosen recordings of a room in turn, or else all. A member narrows Last to those with their files. Only all have numbers.
func (w whichLesson) read(a archive.Archive, id, member string, take func(number int, r recording.Recording)) error {
	ctx, none := untilSignal(), fmt.Errorf("%w of the room %s", recording.ErrNoRecording, id)
	if w.Lesson != nil {
		if _, err := room.ParseLessonID("--lesson", *w.Lesson); err != nil {
			return err
		}
		none = fmt.Errorf("%w of the lesson %s in the room %s", recording.ErrNoRecording, *w.Lesson, id)
	} else if w.Last && member != "" {
		none = fmt.Errorf("%w of the member %q in the room %s", recording.ErrNoRecording, member, id)
	}
	if w == (whichLesson{}) {
		return readAll(ctx, a, id, none, take)
	}
	lessons, err := w.candidates(ctx, a, id)
	if err != nil {
		return err
	}
	for number, lesson := range lessons {
		if w.Last && member != "" {
			if has, err := lesson.HasFilesOf(ctx, a, member); err != nil {
				return err
			} else if !has {
				continue
			}
		}
		r, err := lesson.Read(ctx, a)
		if errors.Is(err, recording.ErrNoRecording) {
			continue
		} else if err != nil {
			return err
		}
		take(number, r)
		return nil
	}
	return none
}

func readAll(ctx context.Context, a archive.Archive, id string, none error, take func(number int, r recording.Recording)) error {
	lessons, err := recording.Lessons(ctx, a, id)
	if err != nil {
		return err
	}
	number := 0
	for r, err := range recording.ReadEach(ctx, a, lessons) {
		if number++; err == nil {
			take(number, r)
			none = nil
		} else if !errors.Is(err, recording.ErrNoRecording) {
			return err
		}
	}
	return none
}

func (w whichLesson) candidates(ctx context.Context, a archive.Archive, id string) (iter.Seq2[int, recording.Lesson], error) {
	if w.Last || w.Lesson != nil {
		latest, err := recording.LatestLessons(ctx, a, id)
		return func(yield func(int, recording.Lesson) bool) {
			for lesson := range latest {
				if (w.Last || lesson.ID.String() == *w.Lesson) && !yield(0, lesson) {
					return
				}
			}
		}, err
	}
	all, err := recording.Lessons(ctx, a, id)
	if err == nil && len(all) > 0 && (*w.Number < 1 || *w.Number > len(all)) {
		err = fmt.Errorf("--number must be from 1 to %d", len(all))
	}
	return func(yield func(int, recording.Lesson) bool) {
		for i, lesson := range all {
			if *w.Number == i+1 && !yield(i+1, lesson) {
				return
			}
		}
	}, err
}

type listRecordings struct {
	inArchive
	whichLesson
	Room string `arg:"" optional:""`
	JSON bool   `help:"Print the list as JSON."`
}

// listedRecording is one row of a room's list.
type listedRecording struct {
	Number   int       `json:"number,omitempty"`
	Lesson   string    `json:"lesson"`
	Start    time.Time `json:"start"`
	LengthMS int64     `json:"length_ms"`
	// LostMS is the most that any one track has lost.
	LostMS  int64    `json:"lost_ms"`
	Members []string `json:"members"`
}

func summarize(number int, r recording.Recording) listedRecording {
	row := listedRecording{Number: number, Lesson: r.Lesson, Start: r.Start, LengthMS: r.LengthMS, Members: []string{}}
	for _, t := range r.Tracks {
		row.LostMS, row.Members = max(row.LostMS, t.LostMS()), slices.Compact(append(row.Members, t.Member))
	}
	return row
}

func milliseconds(ms int64) time.Duration {
	return (time.Duration(ms) * time.Millisecond).Round(100 * time.Millisecond)
}

func (c *listRecordings) Run() error {
	if c.Room == "" && c.whichLesson == (whichLesson{}) {
		return c.listRooms()
	}
	a, err := c.openRoom(c.Room)
	if err != nil {
		return err
	}
	var rows []listedRecording
	if err := c.read(a, c.Room, "", func(number int, r recording.Recording) { rows = append(rows, summarize(number, r)) }); err != nil {
		return err
	}
	return show(&admin{JSON: c.JSON}, rows, func(w io.Writer, rows []listedRecording) {
		fmt.Fprintln(w, "NUMBER\tSTART\tLENGTH\tLOST\tLESSON\tMEMBERS")
		for _, r := range rows {
			fmt.Fprintf(w, "%v\t%s\t%v\t%v\t%s\t%s\n", cmp.Or(strings.TrimPrefix(strconv.Itoa(r.Number), "0"), "-"),
				r.Start.Format(time.RFC3339), milliseconds(r.LengthMS), milliseconds(r.LostMS), r.Lesson, strings.Join(r.Members, " "))
		}
	})
}

func (c *listRecordings) listRooms() error {
	a, err := archive.Open(c.Archive)
	if err != nil {
		return err
	}
	rooms, err := recording.Rooms(untilSignal(), a)
	if err != nil && len(rooms) == 0 {
		return err
	}
	return errors.Join(err, show(&admin{JSON: c.JSON}, rooms, func(w io.Writer, rooms []recording.Room) {
		fmt.Fprintln(w, "ROOM\tFIRST\tLAST")
		for _, r := range rooms {
			fmt.Fprintf(w, "%s\t%s\t%s\n", r.ID, r.First.Format(time.RFC3339), r.Last.Format(time.RFC3339))
		}
	}))
}

type showManifest struct {
	inArchive
	whichLesson
	Room string `arg:""`
}

func (c *showManifest) Run() error {
	a, err := c.openRoom(c.Room)
	if err != nil {
		return err
	}
	manifest := recording.Manifest{Room: c.Room}
	if err := c.read(a, c.Room, "", func(_ int, r recording.Recording) { manifest.Recordings = append(manifest.Recordings, r) }); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(manifest)
}

type exportRecording struct {
	inArchive
	whichLesson
	Room   string     `arg:""`
	File   outputFile `arg:"" help:"A new file that ends in .mp4 or .webm."`
	Member *string    `placeholder:"ID" help:"Keep only this member's time, and show and play only them and the tutors."`
	Tutor  []string   `placeholder:"ID" sep:"none" help:"With --member, a tutor in a recording of version 0.6 or earlier, which has no roles. It may be repeated."`
	FFmpeg string     `name:"ffmpeg" default:"ffmpeg" placeholder:"PATH" help:"The ffmpeg to run."`
}

func (c *exportRecording) cut(a archive.Archive) (r recording.Recording, cut recording.Cut, err error) {
	var member string
	if c.Member != nil { // an empty one, as from an unset variable, must not export everyone
		if member = *c.Member; member == "" {
			return r, cut, errors.New("--member must not be empty")
		}
	} else if c.Tutor != nil {
		return r, cut, errors.New("--tutor needs --member")
	}
	c.Last = c.Lesson == nil && c.Number == nil
	if err := c.read(a, c.Room, member, func(_ int, found recording.Recording) { r = found }); err != nil || member == "" {
		return r, r.Whole(), err
	}
	if !r.HasRoles() && c.Tutor == nil {
		fmt.Fprintln(os.Stderr, "An earlier version recorded this lesson, and did not note who taught. Name each tutor with --tutor, or they are left out.")
	}
	cut, err = r.For(member, c.Tutor...)
	return r, cut, err
}

func (c *exportRecording) Run() error {
	a, err := c.openRoom(c.Room)
	if err != nil {
		return err
	}
	r, cut, err := c.cut(a)
	if err != nil {
		return err
	}
	blanks, progress := 0, rate.Sometimes{Interval: 10 * time.Second}
	progress.Do(func() {})
	exporter := recording.Exporter{
		Archive: a, FFmpeg: c.FFmpeg,
		Progress: func(ms int64) {
			progress.Do(func() { fmt.Fprintf(os.Stderr, "%v of %v\n", milliseconds(ms), milliseconds(cut.LengthMS())) })
		},
		Undecodable: func(err error) { blanks++; fmt.Fprintln(os.Stderr, "Cannot decode", err) },
	}
	if err := exporter.Export(untilSignal(), cut, string(c.File)); err != nil {
		return err
	}
	fmt.Printf("Wrote %s: %v of the lesson %s, from %s.\n", c.File, milliseconds(cut.LengthMS()), r.Lesson, r.Start.Format(time.RFC3339))
	if lost := cut.LostMS(); lost > 0 {
		fmt.Printf("A track has lost up to %v. The room's manifest lists each gap: see `brightrelay recordings manifest --help`.\n", milliseconds(lost))
	}
	if blanks > 0 {
		return errors.New("what is named above is missing from that file")
	}
	return nil
}

type expireRecordings struct {
	Admin admin `embed:""`
	inArchive
	KeepDays int `env:"BRIGHTRELAY_KEEP_DAYS" required:"" placeholder:"N" help:"Keep each recording for so many days from its start."`
}

func (c *expireRecordings) Run() error {
	const mostDays = 36_500
	if c.KeepDays < 1 || c.KeepDays > mostDays {
		return fmt.Errorf("--keep-days must be from 1 to %d", mostDays)
	}
	a, err := archive.Open(c.Archive)
	if err != nil {
		return err
	}
	before := c.now(a).UTC().AddDate(0, 0, -c.KeepDays)
	files, err := recording.Expire(untilSignal(), a, before)
	if err != nil {
		return fmt.Errorf("some old recordings may be left, so repeat this: %w", err)
	}
	fmt.Printf("Removed %d files of recordings from before %s.\n", files, before.Format(time.RFC3339))
	return nil
}

// now is the earliest of this machine's time, the archive's, and the cluster's if one is given. Each counts only if it answers.
func (c *expireRecordings) now(a archive.Archive) time.Time {
	times := []time.Time{time.Now()}
	if dated, err := archive.Now(context.Background(), a); err == nil { // a full archive must still expire
		times = append(times, dated)
	}
	if c.Admin.hasKey() {
		cluster, err := ask(&c.Admin, recordingSetup)
		if err != nil || cluster.Time.IsZero() {
			fmt.Fprintln(os.Stderr, "The cluster has not confirmed the time, so this machine's clock and the archive's decide.")
		} else {
			times = append(times, cluster.Passed())
		}
	}
	return slices.MinFunc(times, time.Time.Compare)
}

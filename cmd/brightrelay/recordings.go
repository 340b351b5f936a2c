package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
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
	Export   exportRecording  `cmd:"" help:"Make one playable file of a recording, through ffmpeg."`
	Erase    eraseRecordings  `cmd:"" help:"Remove a room's recordings and reports, for good."`
	Expire   expireRecordings `cmd:"" help:"Remove the recordings that are older than a limit, for good."`

	ForgetArchive forgetArchive `cmd:"" help:"Have erasures no longer look in an archive that is gone for good, or is another cluster's."`
	AdoptArchive  adoptArchive  `cmd:"" help:"Let erasures remove files from a former archive of this cluster."`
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

func (c *inArchive) manifest(id string) (archive.Archive, recording.Manifest, error) {
	a, err := c.openRoom(id)
	if err != nil {
		return nil, recording.Manifest{}, err
	}
	manifest, err := recording.ReadManifest(untilSignal(), a, id)
	if err == nil && len(manifest.Recordings) == 0 {
		err = fmt.Errorf("the archive has no recording of the room %s", id)
	}
	return a, manifest, err
}

type listRecordings struct {
	inArchive
	Room string `arg:"" optional:""`
	JSON bool   `help:"Print the list as JSON."`
}

// listedRecording is one row of a room's list.
type listedRecording struct {
	Number   int       `json:"number"`
	Start    time.Time `json:"start"`
	LengthMS int64     `json:"length_ms"`
	// LostMS is the most that any one track has lost.
	LostMS  int64    `json:"lost_ms"`
	Members []string `json:"members"`
}

func summarize(number int, r recording.Recording) listedRecording {
	row := listedRecording{Number: number, Start: r.Start, LengthMS: r.LengthMS, Members: []string{}}
	for _, t := range r.Tracks {
		row.LostMS, row.Members = max(row.LostMS, t.LostMS()), slices.Compact(append(row.Members, t.Member))
	}
	return row
}

func milliseconds(ms int64) time.Duration {
	return (time.Duration(ms) * time.Millisecond).Round(100 * time.Millisecond)
}

func (c *listRecordings) Run() error {
	if c.Room == "" {
		return c.listRooms()
	}
	_, manifest, err := c.manifest(c.Room)
	if err != nil {
		return err
	}
	var rows []listedRecording
	for i, r := range manifest.Recordings {
		rows = append(rows, summarize(i+1, r))
	}
	return show(&admin{JSON: c.JSON}, rows, func(w io.Writer, rows []listedRecording) {
		fmt.Fprintln(w, "NUMBER\tSTART\tLENGTH\tLOST\tMEMBERS")
		for _, r := range rows {
			fmt.Fprintf(w, "%d\t%s\t%v\t%v\t%s\n", r.Number, r.Start.Format(time.RFC3339), milliseconds(r.LengthMS), milliseconds(r.LostMS), strings.Join(r.Members, " "))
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
	Room string `arg:""`
}

func (c *showManifest) Run() error {
	_, manifest, err := c.manifest(c.Room)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(manifest)
}

type exportRecording struct {
	inArchive
	Room   string     `arg:""`
	File   outputFile `arg:"" help:"A new file that ends in .mp4 or .webm."`
	Number *int       `placeholder:"N" help:"Which of the room's recordings, as 'recordings list ROOM' numbers them. The default is the latest."`
	FFmpeg string     `name:"ffmpeg" default:"ffmpeg" placeholder:"PATH" help:"The ffmpeg to run."`
}

func (c *exportRecording) Run() error {
	a, manifest, err := c.manifest(c.Room)
	if err != nil {
		return err
	}
	count, number := len(manifest.Recordings), len(manifest.Recordings)
	if c.Number != nil {
		if number = *c.Number; number < 1 || number > count {
			return fmt.Errorf("--number must be from 1 to %d", count)
		}
	}
	r, blanks, progress := manifest.Recordings[number-1], 0, rate.Sometimes{Interval: 10 * time.Second}
	progress.Do(func() {})
	exporter := recording.Exporter{
		Archive: a, FFmpeg: c.FFmpeg,
		Progress: func(ms int64) {
			progress.Do(func() { fmt.Fprintf(os.Stderr, "%v of %v\n", milliseconds(ms), milliseconds(r.ExportMS())) })
		},
		Undecodable: func(err error) { blanks++; fmt.Fprintln(os.Stderr, "Cannot decode", err) },
	}
	if err := exporter.Export(untilSignal(), r, string(c.File)); err != nil {
		return err
	}
	fmt.Printf("Wrote %s: recording %d of %d, %v from %s.\n", c.File, number, count, milliseconds(r.ExportMS()), r.Start.Format(time.RFC3339))
	if lost := summarize(number, r).LostMS; lost > 0 {
		fmt.Printf("A track has lost up to %v. The room's manifest lists each gap: see `brightrelay recordings manifest --help`.\n", milliseconds(lost))
	}
	if blanks > 0 {
		return errors.New("the videos named above are blank in that file")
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

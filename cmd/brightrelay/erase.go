package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/recording"
	"github.com/brightbay/brightrelay/internal/egress/report"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

type eraseRecordings struct {
	Admin   admin   `embed:"" set:"wait=1m"`
	Archive string  `env:"BRIGHTRELAY_ARCHIVE" placeholder:"PLACE" help:"A directory, or s3://BUCKET/PREFIX. Default: the cluster's setting of this name."`
	Room    string  `arg:"" optional:""`
	Lesson  *string `placeholder:"ID" help:"Erase only this lesson."`
	Member  *string `placeholder:"ID" help:"Erase only this member. The others keep their tracks and reports."`
	Again   bool    `help:"Erase nothing new: apply every erasure that the archive has a note of again. Give no room."`
}

func (c *eraseRecordings) Run() error {
	if c.Again {
		return c.sweep()
	} else if err := room.ValidateID("room", c.Room); err != nil {
		return err
	} else if !c.Admin.hasKey() {
		return c.eraseArchiveAlone()
	}
	cluster, err := ask(&c.Admin, recordingSetup)
	if err != nil {
		return err
	}
	location := cmp.Or(c.Archive, cluster.Archive)
	misspelt := location != "" && c.lacksRecordings(location)
	e, err := ask(&c.Admin, func(ctx context.Context, api *apiclient.Client) (apiclient.Erasure, error) {
		return api.Erase(ctx, apiclient.ErasureRequest{Room: &c.Room, Lesson: c.Lesson, Member: c.Member})
	})
	if err != nil {
		return fmt.Errorf("the room may not have been erased: %w", err)
	}
	ctx := untilSignal()
	var unlisted, listed error
	if location != "" {
		unlisted, listed = c.apply(ctx, location, jobOf(e))
	}
	if e, err = c.await(ctx, e.ID); err != nil {
		return errors.Join(c.Admin.report(err), unlisted, listed)
	} else if unlisted != nil {
		return fmt.Errorf("the cluster has erased what it holds, but the archive may not be wholly erased, so repeat this: %w", unlisted)
	}
	return show(&c.Admin, e, func(w io.Writer, e apiclient.Erasure) {
		fmt.Fprintf(w, "The erasure %s of the room %s is done: every disk and archive of the cluster has confirmed it.\n", e.ID, e.Room)
		if misspelt {
			fmt.Fprintf(w, "%s had no such recording. If you expected one, check the IDs.\n", location)
		}
	})
}

// lacksRecordings is false if the archive does not say so at once, since that must not hold up the erasure.
func (c *eraseRecordings) lacksRecordings(location string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	lacks, err := archive.InTurn(ctx, make(archive.Turns, 1), func() (bool, error) {
		a, err := archive.Open(location)
		if err != nil {
			return false, err
		}
		lessons, err := recording.LatestLessons(ctx, a, c.Room)
		for l := range lessons {
			has := c.Lesson == nil || *c.Lesson == l.ID.String()
			if has && c.Member != nil {
				has, err = l.HasFilesOf(ctx, a, *c.Member)
			}
			if has || err != nil {
				return false, err
			}
		}
		return true, err
	})
	return lacks && err == nil
}

func jobOf(e apiclient.Erasure) room.Job {
	number, _ := strconv.ParseInt(e.ID, 10, 64)
	lesson, _ := room.ParseLessonID("lesson", e.Lesson) // or else it has none
	return room.Job{Number: room.JobNumber(number), Room: e.Room, Lesson: lesson.Started, Member: e.Member, From: room.Millis(e.FromMS), Until: room.Millis(e.UntilMS)}
}

// apply does a holder's work in an archive, since no recorder may be running. A failure there matters only if the job then waits for it.
// An archive that the cluster does not list gets this one job, and stays off the list.
func (c *eraseRecordings) apply(ctx context.Context, location string, j room.Job) (unlisted, listed error) {
	list, err := askQuietly(&c.Admin, func(ctx context.Context, api *apiclient.Client) (apiclient.HolderList, error) {
		return api.Holders(ctx)
	})
	if err != nil {
		return err, nil
	}
	a, err := archive.Open(location)
	if err != nil {
		return err, nil
	}
	location = archive.FullLocation(location)
	if slices.ContainsFunc(list.Holders, func(h room.Holder) bool { return h.Place == archive.PlaceOf(location) }) {
		archive.RequireMarker(a)
	}
	for _, h := range []archive.Holding{recording.HoldingOf(c.Admin.client), report.HoldingOf(c.Admin.client)} {
		h, err := h.At(ctx, a)
		if err != nil || !slices.ContainsFunc(list.Holders, func(known room.Holder) bool { return known.ID == h.Holder.ID }) {
			unlisted = errors.Join(unlisted, h.Apply(ctx, a, j))
		} else if _, err := h.CatchUp(ctx); err != nil {
			listed = errors.Join(listed, err)
		}
	}
	return unlisted, listed
}

func (c *eraseRecordings) await(ctx context.Context, id string) (apiclient.Erasure, error) {
	for began, told := time.Now(), false; ; {
		e, err := askQuietly(&c.Admin, func(ctx context.Context, api *apiclient.Client) (apiclient.Erasure, error) {
			return api.Erasure(ctx, id)
		})
		if err != nil {
			return e, fmt.Errorf("the erasure %s goes on, and its state is unknown: %w", id, err)
		} else if e.Unfinished() == nil || time.Since(began) > c.Admin.Wait || !wait.Sleep(ctx, 250*time.Millisecond) {
			return e, e.Unfinished()
		}
		if !told && time.Since(began) > 3*time.Second {
			told = true
			fmt.Fprintf(os.Stderr, "Waiting for up to %v: %v\n", c.Admin.Wait, e.Unfinished())
		}
	}
}

func (c *eraseRecordings) eraseArchiveAlone() error {
	if c.Archive == "" {
		return errors.New("give the cluster's --url and --keys, or --archive, or both")
	} else if c.Lesson != nil || c.Member != nil {
		return errors.New("--lesson and --member need the cluster's --url and --keys")
	}
	a, err := archive.Open(c.Archive)
	if err != nil {
		return err
	}
	ctx := untilSignal()
	files, err := recording.Clear(ctx, a, c.Room)
	reports, failed := report.Clear(ctx, a, c.Room)
	if err = cmp.Or(err, failed); err != nil {
		return fmt.Errorf("the room may not be wholly erased, so repeat this: %w", err)
	}
	if files += reports; files == 0 {
		fmt.Printf("Nothing was erased here: %s has no files of the room %s.\n", c.Archive, c.Room)
	} else {
		fmt.Printf("Erased %d files of the room %s. They were in %s.\n", files, c.Room, c.Archive)
	}
	fmt.Fprintln(os.Stderr, "This did not reach recorders' spools, relays' memory and disks, or any other archive. What they have of the room may still arrive here. "+
		"To erase there too, give --url and --keys.")
	return nil
}

func (c *eraseRecordings) sweep() error {
	if c.Room != "" || c.Lesson != nil || c.Member != nil {
		return errors.New("--again is for the whole archive: give no room, lesson or member")
	}
	location := c.Archive
	if location == "" && c.Admin.hasKey() {
		cluster, err := ask(&c.Admin, recordingSetup)
		if err != nil {
			return err
		}
		location = cluster.Archive
	}
	if location == "" {
		return errors.New("give --archive")
	}
	a, err := archive.Open(location)
	if err != nil {
		return err
	}
	ctx, found := untilSignal(), &tellingRemovals{Archive: a}
	if _, err := archive.Locate(ctx, a); err != nil { // or else an empty mount point would pass for sound
		return err
	}
	if err := archive.Worse(recording.Sweep(ctx, found), report.Sweep(ctx, found)); err != nil {
		return fmt.Errorf("the archive may still have what was erased, so repeat this: %w", err)
	}
	fmt.Printf("%s has nothing that its erasures cover. %d files were removed or rewritten.\n", location, found.files.Load())
	return nil
}

// tellingRemovals prints the name of each file or folder that was there.
type tellingRemovals struct {
	archive.Archive
	files atomic.Int64
}

func (t *tellingRemovals) Remove(ctx context.Context, name string) (int, error) {
	count, err := t.Archive.Remove(ctx, name)
	if t.files.Add(int64(count)); count > 0 && err == nil {
		fmt.Println(name)
	}
	return count, err
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/report"
	"github.com/brightbay/brightrelay/internal/store/room"
)

type eraseRecordings struct {
	Admin   admin  `embed:""`
	Archive string `env:"BRIGHTRELAY_ARCHIVE" placeholder:"PLACE" help:"A directory, or s3://BUCKET/PREFIX. Default: the cluster's setting of this name."`
	Room    string `arg:""`

	// What the cluster has said: how far its clock is ahead of this one, which archives it has, and which it has used.
	ahead   time.Duration
	present []string
	uses    []room.Archive
	listed  bool // an earlier release lists neither archives nor spools
}

// Run erases all that it can reach, whatever else fails.
func (c *eraseRecordings) Run() error {
	if err := room.ValidateID("room", c.Room); err != nil {
		return err
	}
	if !c.Admin.hasKey() {
		if c.Archive == "" {
			return errors.New("give --archive, or the cluster's --url and --keys, or both")
		}
		fmt.Fprintln(os.Stderr, "Reports on the relays' own disks are erased only with --url and --keys.")
		return c.eraseArchives()
	}
	_, err := ask(&c.Admin, func(ctx context.Context, api *apiclient.Client) (apiclient.Claims, error) {
		cluster, err := recordingSetup(ctx, api)
		if c.Archive = cmp.Or(c.Archive, cluster.Archive); err == nil {
			unlisted := c.learn(ctx, api, cluster)
			err = cmp.Or(api.EraseReport(ctx, c.Room), unlisted)
		}
		return cluster, err
	})
	if err == nil {
		fmt.Printf("The cluster has erased its reports of the room %s.\n", c.Room)
		if c.Archive == "" && len(c.uses) == 0 {
			fmt.Println("It names no archive. If a recorder has its own, give that as --archive.")
		}
	}
	if err = errors.Join(err, c.eraseArchives()); err != nil || !c.listed {
		return err
	}
	return c.awaitSpools()
}

// awaitSpools fails while a recorder's disk has files of the room. A running recorder removes them once it reads of the erasure.
func (c *eraseRecordings) awaitSpools() error {
	_, err := ask(&c.Admin, func(ctx context.Context, api *apiclient.Client) ([]string, error) {
		names, err := api.SpoolsOf(ctx, c.Room)
		if len(names) > 0 {
			err = &apiclient.Error{Code: apiclient.CodeUnavailable, Message: fmt.Sprintf(
				"the spools of the recorders %q still have files of the room: run a recorder on each with its archive, and repeat this; a deleted spool counts for 15 minutes after its recorder stopped", names)}
		}
		return names, err
	})
	return err
}

func (c *eraseRecordings) learn(ctx context.Context, api *apiclient.Client, cluster apiclient.Claims) error {
	if c.present = []string{archive.FullLocation(cluster.Archive)}; !cluster.Time.IsZero() {
		c.ahead = time.Until(cluster.Time).Truncate(time.Second)
	}
	list, err := api.Archives(ctx)
	if code := apiclient.CodeOf(err); code == apiclient.CodeNotFound || code == apiclient.CodeMethod {
		fmt.Fprintln(os.Stderr, "The node runs an earlier release, which lists no former archives. Give each as --archive.")
		return nil
	} else if err == nil {
		c.uses, c.present, c.listed = list.Archives, append(c.present, list.Recording...), true
	}
	return err
}

func (c *eraseRecordings) eraseArchives() (err error) {
	var own archive.Archive
	var location string
	if c.Archive != "" {
		location = archive.FullLocation(c.Archive)
		if own, err = archive.Open(c.Archive); err != nil {
			own = nil
		} else {
			if c.hasUsed(location) {
				archive.RequireMarker(own)
			}
			err = c.eraseIn(c.Archive, own)
		}
	}
	reach := archive.Reach{Own: own, Location: location, Present: c.present}
	if err = errors.Join(err, reach.EraseElsewhere(untilSignal(), c.uses, c.eraseIn)); err != nil {
		return fmt.Errorf("the room may not be wholly erased, so repeat this: %w", err)
	}
	return nil
}

func (c *eraseRecordings) hasUsed(location string) bool {
	return slices.ContainsFunc(c.uses, func(use room.Archive) bool { return use.Location == location })
}

func (c *eraseRecordings) eraseIn(location string, a archive.Archive) error {
	files, err := archive.EraseAt(untilSignal(), a, c.Room, time.Now().Add(c.ahead))
	reports, failed := report.Erase(untilSignal(), a, c.Room, time.Now().Add(c.ahead))
	if err = cmp.Or(err, failed); err != nil {
		return err
	}
	if files += reports; files == 0 {
		fmt.Printf("Nothing was erased here: %s has no files of the room %s.\n", location, c.Room)
	} else {
		fmt.Printf("Erased %d files of the room %s. They were in %s.\n", files, c.Room, location)
	}
	return nil
}

type forgetArchive struct {
	Admin admin  `embed:""`
	Place string `arg:"" help:"Its location, as a failed erasure names it."`
}

func (c *forgetArchive) Run() error {
	location, known := archive.FullLocation(c.Place), false
	_, err := ask(&c.Admin, func(ctx context.Context, api *apiclient.Client) (apiclient.ArchiveUse, error) {
		use, err := api.UseArchive(ctx, apiclient.ArchiveUse{Location: location})
		known = known || use.Used || err != nil // a damaged record must be removable too
		return use, api.ForgetArchive(ctx, location)
	})
	if err != nil {
		return err
	} else if !known {
		return unknownArchive(location)
	}
	fmt.Printf("Erasures no longer look for a former archive at %s. No file was removed.\n", location)
	return nil
}

type adoptArchive struct {
	forgetArchive
	Archive string `env:"BRIGHTRELAY_ARCHIVE" placeholder:"PLACE" help:"The recorders' present archive, if the nodes have none."`
}

func (c *adoptArchive) Run() error {
	location := archive.FullLocation(c.Place)
	cluster, err := ask(&c.Admin, recordingSetup)
	if err != nil {
		return err
	}
	heir := archive.FullLocation(cmp.Or(cluster.Archive, c.Archive))
	if heir == "" {
		return errors.New("the node has no archive: give the recorders' present one as --archive")
	}
	use, err := ask(&c.Admin, func(ctx context.Context, api *apiclient.Client) (apiclient.ArchiveUse, error) {
		if use, err := api.UseArchive(ctx, apiclient.ArchiveUse{Location: location}); err != nil || !use.Used {
			return use, err
		}
		return api.UseArchive(ctx, apiclient.ArchiveUse{Location: location, Used: true, Heir: heir})
	})
	if err != nil {
		return err
	} else if !use.Used {
		return unknownArchive(location)
	}
	fmt.Printf("Erasures in %s now remove files from %s too.\n", heir, location)
	return nil
}

func unknownArchive(location string) error {
	return fmt.Errorf("the cluster remembers no archive at %s", location)
}

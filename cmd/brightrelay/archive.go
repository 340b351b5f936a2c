package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/recording"
	"github.com/brightbay/brightrelay/internal/egress/report"
	"github.com/brightbay/brightrelay/internal/store/room"
)

type archiveCommand struct {
	Admin admin `embed:""`

	Show showArchive `cmd:"" help:"Say which archive the cluster names. Nodes and recorders use no other."`
	Move moveArchive `cmd:"" help:"Copy the archive to another place, and make that the cluster's. It removes nothing, and may be repeated."`
}

func archiveNames(ctx context.Context, api *apiclient.Client) (apiclient.ArchiveNames, error) {
	return api.ArchiveNames(ctx)
}

type showArchive struct{}

func (showArchive) Run(c *archiveCommand) error {
	return askAndShow(&c.Admin, archiveNames, func(w io.Writer, all apiclient.ArchiveNames) {
		fmt.Fprintln(w, "KIND\tID\tNAMED AT\tSTATE")
		for _, name := range all.Names {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", name.Kind, name.ID, name.Location, map[bool]string{false: "in use", true: "moving"}[name.Moving])
		}
	})
}

type moveArchive struct {
	From string `arg:"" help:"A directory, or s3://BUCKET/PREFIX. With --new it may be left out."`
	To   string `arg:"" optional:"" help:"Likewise. A directory must exist, and belong to the user of the nodes and recorders."`
	New  bool   `help:"Copy nothing: for a trial, or if the archive is lost."`
	Only string `enum:",reports,recordings" default:"" placeholder:"KIND" help:"Move only 'reports' or 'recordings', if they have archives of their own."`
}

func (m *moveArchive) Run(c *archiveCommand) error {
	if m.To == "" && !m.New {
		return errors.New("give FROM and TO")
	}
	to := cmp.Or(m.To, m.From)
	all, err := ask(&c.Admin, archiveNames)
	if err := cmp.Or(err, room.ArchiveMoves.Check(all.Version)); err != nil {
		return err
	}
	progress := rate.Sometimes{Interval: 10 * time.Second}
	progress.Do(func() {})
	move := archive.Move{
		Names: all.Names, Only: room.HolderKind(m.Only), Filters: []archive.FilterOf{recording.Filter, report.Filter},
		Sweeps: map[room.HolderKind]func(context.Context, archive.Archive, string) error{
			room.RecordingsArchive: recording.SweepRoom, room.ReportsArchive: report.SweepRoom,
		},
		Rename: func(replaces string, next room.ArchiveName) error {
			_, err := ask(&c.Admin, func(ctx context.Context, api *apiclient.Client) (any, error) {
				return nil, api.MoveArchive(ctx, replaces, next)
			})
			return err
		},
		Hold: func(h room.Holder) error {
			_, err := ask(&c.Admin, func(ctx context.Context, api *apiclient.Client) (room.Work, error) { return api.Work(ctx, h) })
			return err
		},
		Forget: func(id string) error {
			_, err := ask(&c.Admin, func(ctx context.Context, api *apiclient.Client) (any, error) {
				if err := api.ForgetHolder(ctx, id, ""); apiclient.CodeOf(err) != apiclient.CodeNotFound {
					return nil, err
				}
				return nil, nil
			})
			return err
		},
		Switched: func(kind room.HolderKind) {
			fmt.Fprintf(os.Stderr, "The %s now go to %s. Until %s, they wait on local disks.\n", kind, to, map[room.HolderKind]string{
				room.ReportsArchive: "each node has that as its `archive`", room.RecordingsArchive: "the nodes have that, or each recorder as its --archive",
			}[kind])
		},
		Progress: func(so archive.Copied) {
			progress.Do(func() { fmt.Fprintf(os.Stderr, "Looked at %d files, and copied %d.\n", so.Found, so.Files) })
		},
	}
	var copied archive.Copied
	if m.New {
		err = move.New(untilSignal(), to)
	} else if copied, err = move.Copy(untilSignal(), m.From, to); err != nil {
		err = fmt.Errorf("the move has not ended, and may be repeated: %w", err)
	}
	if err != nil {
		return err
	}
	return show(&c.Admin, copied, func(w io.Writer, copied archive.Copied) {
		if m.New { // the former one may be production's, so this must not ask for it to be wiped
			fmt.Fprintf(w, "The archive is now %s. If the former one is lost or another cluster's, run `brightrelay holders forget` for it.\n", to)
			return
		}
		fmt.Fprintf(w, "Copied %d files, of %d bytes, to %s. Nothing was removed.\n", copied.Files, copied.Bytes, to)
		fmt.Fprintln(w, "Repeat this once every node and recorder has it. Erasures wait for the former archive until `brightrelay holders forget`.")
	})
}

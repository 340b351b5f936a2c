// Command brightrelay runs, administers and measures a Brightrelay cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"reflect"
	"runtime/debug"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/brightbay/brightrelay/internal/platform/tether"
)

// commands has one field for each subcommand, which lives in a file of its name.
type commands struct {
	Version kong.VersionFlag `help:"Print the version."`

	Dev     devCommand     `cmd:"" help:"Start a throwaway cluster on loopback, and print a link to a lesson."`
	Serve   serveCommand   `cmd:"" help:"Run one node of a cluster."`
	Bench   benchCommand   `cmd:"" help:"Run a scenario against real relays, and check the promises."`
	Sim     simCommand     `cmd:"" help:"Run a scenario in virtual time."`
	Witness witnessCommand `cmd:"" help:"Time a relay's packets on its own machine, for bench --cluster."`

	Keys    keysCommand    `cmd:"" help:"Make a cluster's keys and certificates."`
	Rooms   roomsCommand   `cmd:"" help:"Manage rooms."`
	Members membersCommand `cmd:"" help:"Manage a room's members."`
	Relays  relaysCommand  `cmd:"" help:"List and drain relays."`
	Holders holdersCommand `cmd:"" help:"List and forget the disks and archives that erasures wait for."`
	Backup  backupCommand  `cmd:"" help:"Save all rooms to a file."`
	Restore restoreCommand `cmd:"" help:"Add the rooms of a backup that do not exist."`

	CheckFastPath checkFastPathCommand `cmd:"" help:"Say whether a network device can use the fast path, or why not."`
	Record        recordCommand        `cmd:"" help:"Record the lessons of rooms that have the record flag. Any number share them."`
	Gateway       gatewayCommand       `cmd:"" help:"Let programs hear and speak in lessons, over a WebSocket."`
	Archive       archiveCommand       `cmd:"" help:"Show and move the archive of reports and recordings."`
	Recordings    recordingsCommand    `cmd:"" help:"List, export and erase the recordings in an archive."`
}

func main() {
	if len(os.Args) == 1 {
		os.Args = append(os.Args, "--help")
	}
	ctx := kong.Parse(&commands{}, options()...)
	ctx.FatalIfErrorf(ctx.Run())
}

func options() []kong.Option {
	build, _ := debug.ReadBuildInfo() // every module build has it
	return append(decimalNumbers(),
		kong.KindMapper(reflect.Bool, switchMapper{}),
		kong.Vars{"version": build.Main.Version},
		kong.Name("brightrelay"),
		kong.Description("A WebRTC media relay cluster for live tutoring."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}))
}

// untilSignal ends at the first SIGINT or SIGTERM, or with a parent that has asked for that. A second signal ends the process at once.
func untilSignal() context.Context {
	ctx, stop := signal.NotifyContext(tether.Context(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx
}

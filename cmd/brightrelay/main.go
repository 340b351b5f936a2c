// Command brightrelay runs, administers and measures a Brightrelay cluster.
package main

import "github.com/alecthomas/kong"

// commands has one field for each subcommand, which lives in a file of its name.
type commands struct {
	Sim simCommand `cmd:"" help:"Play a scenario in virtual time."`
}

func main() {
	ctx := kong.Parse(&commands{},
		kong.Name("brightrelay"),
		kong.Description("A WebRTC media relay cluster for live tutoring."))
	ctx.FatalIfErrorf(ctx.Run())
}

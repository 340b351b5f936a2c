// Command recorder records one lesson for a browser test, as a process that the test can kill.
// Its arguments are the archive, the spool, the room, a member's token and the URLs.
package main

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/recording"
)

func main() {
	a, err := archive.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	spool, err := archive.NewSpool(a, os.Args[2], 1<<30, slog.Default())
	if err != nil {
		log.Fatal(err)
	}
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	go spool.Run(ctx)
	fmt.Println(os.Getpid())
	stats, err := recording.Record(ctx, recording.Config{
		Room: os.Args[3], Token: os.Args[4], URLs: os.Args[5:], Spool: spool, Log: slog.Default(),
		Told: func(client.Person) bool { return true }, // they are the test's own pages
	})
	log.Printf("%+v %v", stats, err)
}

// Command transcribe joins a lesson, and hands each speaker's sound to a transcriber of their own.
//
//	TOKEN=… go run ./examples/transcribe http://127.0.0.1:7440 ./my-transcriber
//
// The transcriber is any program that reads Ogg Opus from its standard input. It finds the speaker
// in $MEMBER, and the time of their first sound in $BEGAN. The stream leaves out any time
// for which they are muted. Tell the class before you run this.
package main

import (
	"bytes"
	"context"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4/pkg/media/oggwriter"

	"github.com/brightbay/brightrelay/client"
)

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: TOKEN=… transcribe URL PROGRAM [ARGUMENT…]")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	speakers := map[string]chan client.Frame{}
	var transcribers sync.WaitGroup
	lesson, err := client.Join(ctx, client.Config{
		URLs: os.Args[1:2], Token: os.Getenv("TOKEN"),
		OnFrame: func(f *client.Frame) {
			if f.Stream.Track != client.Microphone {
				return
			}
			if speakers[f.Member] == nil {
				sound := make(chan client.Frame, 3000) // a minute
				speakers[f.Member] = sound
				transcribers.Go(func() {
					if err := transcribe(sound); err != nil {
						log.Println("a transcriber failed:", err)
					}
				})
			}
			kept := *f
			kept.Data = bytes.Clone(f.Data)
			select {
			case speakers[f.Member] <- kept:
			default: // its transcriber is far behind, and a callback must not wait
			}
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	select {
	case <-ctx.Done():
	case <-lesson.Done():
	}
	stop()
	lesson.Close()
	for _, sound := range speakers {
		close(sound)
	}
	transcribers.Wait()
}

func transcribe(sound <-chan client.Frame) error {
	first := <-sound
	program := exec.Command(os.Args[2], os.Args[3:]...)
	program.Env = append(os.Environ(), "MEMBER="+first.Member, "BEGAN="+first.Captured.Format(time.RFC3339Nano))
	program.Stdout, program.Stderr = os.Stdout, os.Stderr
	input, err := program.StdinPipe()
	if err != nil {
		return err
	}
	if err := program.Start(); err != nil {
		return err
	}
	ogg, err := oggwriter.NewWith(input, 48_000, 1)
	for f, more := first, true; more && err == nil; f, more = <-sound {
		err = ogg.WriteRTP(&rtp.Packet{Payload: f.Data})
	}
	_ = input.Close()
	return program.Wait()
}

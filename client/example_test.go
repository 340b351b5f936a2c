package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/brightbay/brightrelay/client"
)

// This program joins a lesson, publishes a minute of silence, and counts the
// video frames of the others.
func Example() {
	frames := map[string]int{}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	lesson, err := client.Join(ctx, client.Config{
		URLs:  []string{"https://relay1.example.com:7440"},
		Token: os.Getenv("TOKEN"),
		Audio: true,
		OnPacket: func(p *client.Packet) {
			if p.Video && p.Marker {
				frames[p.Member]++
			}
		},
		OnStatus: func(status client.Status) { log.Println(status) },
	})
	cancel()
	if err != nil {
		log.Fatal(err)
	}

	const samplesPerPacket, silent = 960, 127
	opusSilence := []byte{0xf8, 0xff, 0xfe}
	every20ms := time.Tick(20 * time.Millisecond)
	for i := uint32(0); i < 3000 && lesson.Status() != client.Closed; i++ {
		<-every20ms
		if err := lesson.WriteAudio(i*samplesPerPacket, silent, opusSilence); err != nil {
			log.Fatal(err)
		}
	}
	lesson.Close()
	fmt.Println(frames, lesson.Err())
}

// Sink stands for a company's backend in a run of `peak-turnover`. It takes every webhook, and prints each second how many it has had.
//
//	sink ADDRESS
package main

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"sync/atomic"
	"time"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: sink ADDRESS")
	}
	var taken atomic.Int64
	go func() {
		for now := range time.Tick(time.Second) {
			fmt.Println(now.Unix(), taken.Load())
		}
	}()
	server := http.Server{Addr: os.Args[1], ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if _, err := io.Copy(io.Discard, r.Body); err == nil {
			taken.Add(1)
		}
	})}
	log.Fatal(server.ListenAndServe())
}

// Sink stands for a company's backend in a run of the peak. It takes every webhook, and prints it as a line of JSON for `billcheck`.
//
//	sink ADDRESS
package main

import (
	"encoding/json"
	"io"
	"log"
	"net/http"
	"os"
	"time"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: sink ADDRESS")
	}
	lines := log.New(os.Stdout, "", 0)
	server := http.Server{Addr: os.Args[1], ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var line []byte
		body, err := io.ReadAll(r.Body)
		if err == nil {
			line, err = json.Marshal(map[string]any{"came": time.Now(), "id": r.Header.Get("Webhook-Id"), "event": json.RawMessage(body)})
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		lines.Printf("%s", line)
	})}
	log.Fatal(server.ListenAndServe())
}

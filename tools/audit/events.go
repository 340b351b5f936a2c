package main

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/judge"
	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	// receiverHost is the router, as the first node's gateway.
	receiverHost, receiverPort = "10.200.1.1", "7480"
	receiverDownFor            = 4 * time.Second
	// eventsWithin outlasts a relay's longest wait for a receiver that was down.
	eventsWithin = 45 * time.Second
)

// receiveEvents has the nodes that start later post to it. It is down half of the time, so that faults
// meet undelivered events. Then it also takes some without saying so, which the cluster must repeat.
func receiveEvents(recorder *record.Recorder) (stop func(), err error) {
	listener, err := net.Listen("tcp4", ":"+receiverPort)
	if err != nil {
		return nil, err
	}
	server := &http.Server{ReadHeaderTimeout: callTimeout, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil || recorder.Now()%(2*receiverDownFor) < receiverDownFor {
			if w.WriteHeader(http.StatusServiceUnavailable); err != nil || rand.N(4) > 0 {
				return
			}
		}
		event := record.Event{ID: r.Header.Get("Webhook-Id"), At: recorder.Now(), Body: string(body)}
		if err := json.Unmarshal(body, &event); err != nil {
			recorder.Mishap("a webhook was %q", body)
		}
		recorder.Edit(func(r *record.Record) { r.Events = append(r.Events, event) })
	})}
	go func() { _ = server.Serve(listener) }()
	// An older program ignores a variable, and would refuse a flag.
	return func() { _ = server.Close() }, os.Setenv("BRIGHTRELAY_WEBHOOK_URL", "http://"+net.JoinHostPort(receiverHost, receiverPort))
}

// endLessons deletes their rooms, and waits for the last events.
func (s *school) endLessons(ctx context.Context) {
	if _, described := s.api.call(ctx, http.MethodGet, s.api.urls[0]+"/v1/openapi.yaml", nil); !bytes.Contains(described, []byte("webhook")) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, eventsWithin)
	defer cancel()
	for _, room := range s.rooms {
		s.work.Go(func() { s.api.attempt(ctx, http.MethodDelete, "rooms/"+room, nil, true) })
	}
	s.work.Wait()
	await(ctx, eventsWithin, func() (complete bool) {
		s.api.recorder.Edit(func(r *record.Record) { r.EventsDue = true; complete = judge.Events(r).Violations == 0 })
		return complete
	})
}

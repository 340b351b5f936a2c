package api

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// listWaitsWithin keeps the list prompt if the store stops answering.
const listWaitsWithin = time.Second

func (s *server) listRelays(r *http.Request) (any, error) {
	leader, out := make(chan string, 1), make(chan []string, 1)
	go func() { out <- s.Store.MembersOut(r.Context(), s.Cluster.ReadWithin()) }()
	go func() { leader <- s.Store.Leader(r.Context()) }()
	isCurrent := s.Cluster.KnowsRegistry(r.Context())
	var waits []store.Wait
	if isCurrent {
		ctx, cancel := context.WithTimeout(r.Context(), listWaitsWithin)
		defer cancel()
		var err error
		waits, err = s.Store.Waits(ctx)
		isCurrent = err == nil
	}
	relays, err := s.Cluster.Relays(r.Context())
	list, name := RelayList{Relays: append([]Relay{}, relays...), StoreMembersOut: <-out, Waits: namesOf(waits), Stale: !isCurrent}, <-leader
	list.StoreMajorityZone = s.Cluster.ZoneWithTheStore()
	list.Version = s.Store.Version()
	for i := range list.Relays {
		list.Relays[i].StoreLeader = list.Relays[i].Name == name
	}
	return list, err
}

func (s *server) drain(r *http.Request) (any, error) {
	ctx, cancel := whileWanted(r)
	defer cancel()
	err := s.Cluster.Drain(ctx, r.PathValue("relay"), r.Method == http.MethodPut, func(calls *room.Calls) error {
		return callOf(r).noteCall(calls, s.Clock.Now())
	})
	if errors.Is(err, errDone) {
		err = nil
	}
	return nil, err
}

func (s *server) forgetRelay(r *http.Request) (any, error) {
	var started *time.Time
	if query := r.URL.Query(); query.Has("started") {
		started = new(time.Time)
		if process := query.Get("started"); process != noProcess && started.UnmarshalText([]byte(process)) != nil {
			return nil, invalid("started", "must be the relay's `started`, as a pending answer or the list of relays gives it")
		}
	}
	return nil, s.Cluster.Forget(r.Context(), r.PathValue("relay"), started)
}

func (s *server) lessonStats(r *http.Request) (any, error) {
	record, err := s.openRoom(r)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), store.CallTimeout)
	defer cancel()
	known, err := s.Cluster.Stats(ctx, record)
	if err != nil {
		return nil, err
	}
	shown := s.roomOf(record)
	stats := LessonStats{Room: record.ID, Relay: shown.Owner, People: []PersonStats{}}
	for _, m := range shown.Members {
		m.Version = ""
		person := PersonStats{Member: m, Samples: []Sample{}}
		if i := slices.IndexFunc(known, func(p PersonStats) bool { return p.ID == m.ID }); i >= 0 {
			person.Connected, person.Samples = known[i].Connected, append(person.Samples, known[i].Samples...)
			person.Moved = known[i].Moved
		}
		stats.People = append(stats.People, person)
	}
	return stats, nil
}

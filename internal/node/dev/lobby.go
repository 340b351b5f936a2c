package dev

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	roomID = "dev"
	// connectWithin is how long a new member's seat is held before they have connected.
	connectWithin = 15 * time.Second
	admitWithin   = 10 * time.Second
	maxBodyBytes  = 4 << 10
)

// lobby makes a member and a token for each tab that has the invite.
type lobby struct {
	invite  string
	links   *links
	cluster *harness.Cluster

	mu     sync.Mutex
	joined int
	seats  map[string]seat // by member
}

type seat struct {
	taken time.Time
	token string
}

func (l *lobby) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var request struct {
		Invite, Name string
		Former       string // the token that this tab had before
		Check        bool   // the token is only for a check, which must not take the tutor's seat
	}
	w.Header().Set("Content-Type", "application/json")
	reply := func(status int, body any) {
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(body)
	}
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBodyBytes)).Decode(&request)
	if err != nil || subtle.ConstantTimeCompare([]byte(request.Invite), []byte(l.invite)) != 1 {
		reply(http.StatusForbidden, api.Error{Code: api.CodeUnauthorized, Message: "this is not the link that dev printed"})
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), admitWithin)
	defer cancel()
	token, err := l.admit(ctx, request.Name, request.Former, request.Check)
	switch code := api.CodeOf(err); {
	case err == nil:
		reply(http.StatusOK, token)
	case code == api.CodeRoomFull:
		reply(http.StatusConflict, err)
	case code == api.CodeInvalid:
		reply(http.StatusBadRequest, err)
	default:
		reply(http.StatusServiceUnavailable, api.Error{Code: api.CodeUnavailable, Message: err.Error()})
	}
}

func (l *lobby) admit(ctx context.Context, name, former string, check bool) (token api.Token, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	client := liveNode(ctx, l.cluster).API()
	was, err := l.giveUpSeat(ctx, client, former)
	if err != nil {
		return token, err
	}
	present, err := l.freeSeats(ctx, client)
	if err != nil {
		return token, err
	}
	l.joined++
	member := api.Member{ID: fmt.Sprint("guest-", l.joined), Name: name, Role: room.Student, MayPublish: was.MayPublish, Waiting: was.Waiting}
	if name == "" {
		member.Name = fmt.Sprint("Guest ", l.joined)
	}
	waits := was.Waiting != nil && *was.Waiting // nobody could let such a tutor in
	if !check && !waits && !slices.ContainsFunc(present, func(m api.Member) bool { return m.Role == room.Tutor }) {
		member.Role = room.Tutor
	}
	if _, err := client.PutMember(ctx, roomID, member); stored(err) != nil {
		return token, err
	}
	if token, err = client.Token(ctx, roomID, member.ID, 0); err != nil {
		return token, err
	}
	l.seats[member.ID] = seat{time.Now(), token.Token}
	token.URLs, err = l.links.urls(roomID, member.ID, token.URLs)
	return token, err
}

// giveUpSeat returns the member that a tab had before, if any, so that a reload escapes no lock and no wait.
func (l *lobby) giveUpSeat(ctx context.Context, client *api.Client, token string) (was api.Member, err error) {
	for id, held := range l.seats {
		if held.token != token {
			continue
		}
		l.seats[id] = seat{token: token} // it need not be held any longer, but a copy of the tab may still be connected
		r, err := client.Room(ctx, roomID)
		if i := slices.IndexFunc(r.Members, func(m api.Member) bool { return m.ID == id }); i >= 0 {
			return r.Members[i], nil
		}
		if api.CodeOf(err) != api.CodeNotFound {
			return was, err
		}
	}
	return was, nil
}

// freeSeats makes the room if need be, removes members who have left if it is
// full, and returns those who are there or on their way.
func (l *lobby) freeSeats(ctx context.Context, client *api.Client) (present []api.Member, err error) {
	if _, err := client.PutRoom(ctx, roomID, api.RoomChange{}); stored(err) != nil {
		return nil, err
	}
	stats, err := client.Stats(ctx, roomID)
	if err != nil {
		return nil, err
	}
	seated := slices.DeleteFunc(stats.People, func(p api.PersonStats) bool { return p.Role.Watches() })
	for _, person := range seated {
		held, ours := l.seats[person.ID]
		hasLeft := len(person.Samples) > 0 || time.Since(held.taken) > connectWithin
		switch {
		case person.Connected || !ours || !hasLeft:
			present = append(present, person.Member)
		case len(seated) == room.MaxMembers:
			if err := client.RemoveMember(ctx, roomID, person.ID); stored(err) != nil {
				return nil, err
			}
			l.links.drop(roomID, person.ID)
			delete(l.seats, person.ID)
		}
	}
	return present, nil
}

// stored passes over "pending": a guest need not wait for a dead relay.
func stored(err error) error {
	if api.CodeOf(err) == api.CodePending {
		return nil
	}
	return err
}

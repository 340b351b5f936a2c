package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

var defaultBudget = record.Budget{Ratio: 0.6, Burst: 512 << 10, MaxAgeMS: 400}

// Numbered values tell a read which write it saw.
func numberedName(n int) record.Value { return record.Value{Name: record.NamePrefix + strconv.Itoa(n)} }

func numberedBudget(n int) record.Value {
	return record.Value{Budget: record.Budget{Ratio: 1, Burst: n, MaxAgeMS: 400}}
}

// callFor gives the call that sets a budget, deletes a room, or adds or removes a member.
func callFor(room, key string, value record.Value) (method, path string, body any) {
	path = "rooms/" + room
	switch absent := (value == record.Value{}); {
	case key == record.BudgetKey && absent:
		return http.MethodDelete, path, nil
	case key == record.BudgetKey:
		return http.MethodPatch, path + "/budget", value.Budget
	case absent:
		return http.MethodDelete, path + "/members/" + key, nil
	}
	return http.MethodPut, path + "/members/" + key, map[string]string{"name": value.Name}
}

// write repeats a change, and reports whether it was acknowledged. Deleting a room also removes its members.
func (a *api) write(ctx context.Context, room, key string, value record.Value, members ...string) bool {
	method, path, body := callFor(room, key, value)
	write := record.Write{Room: room, Key: key, Value: value, Began: a.recorder.Now()}
	var answer []byte
	if answer, write.Abandoned = a.insist(ctx, method, path, body); answer != nil {
		write.Acked = a.recorder.Now()
	}
	for _, write.Key = range append(members, key) {
		a.recorder.Edit(func(r *record.Record) { r.Writes = append(r.Writes, write) })
	}
	return answer != nil
}

func (a *api) createRoom(ctx context.Context, room string) error {
	answer, _ := a.insist(ctx, http.MethodPut, "rooms/"+room, nil)
	if answer == nil || !a.write(ctx, room, record.BudgetKey, record.Value{Budget: defaultBudget}) {
		return fmt.Errorf("room %s could not be made", room)
	}
	return nil
}

// admit adds a member and returns their token, or nothing if ctx ended first.
func (a *api) admit(ctx context.Context, who record.Person) string {
	var grant struct{ Token string }
	if a.write(ctx, who.Room, who.Member, numberedName(rand.Int())) {
		answer, _ := a.insist(ctx, http.MethodPost, "rooms/"+who.Room+"/members/"+who.Member+"/token", nil)
		_ = json.Unmarshal(answer, &grant) // No answer, no token.
	}
	return grant.Token
}

type roomState struct {
	Members        []struct{ ID, Name string }
	Budget         record.Budget
	Owner, Standby string
	Epoch          int64
}

// read asks one node for a room, and reports whether it answered.
func (a *api) read(ctx context.Context, url, room string) (state roomState, ok bool) {
	read := record.Read{Room: room, URL: url, Values: map[string]record.Value{}}
	read.From = a.recorder.Now()
	status, answer := a.call(ctx, http.MethodGet, url+"/v1/rooms/"+room, nil)
	read.To = a.recorder.Now()
	if status != http.StatusNotFound && (status != http.StatusOK || json.Unmarshal(answer, &state) != nil) {
		return state, false
	}
	read.Owner, read.Values[record.BudgetKey] = state.Owner, record.Value{Budget: state.Budget}
	for _, member := range state.Members {
		read.Values[member.ID] = record.Value{Name: member.Name}
	}
	a.recorder.Edit(func(r *record.Record) {
		r.Reads = append(r.Reads, read)
		r.Routes = append(r.Routes, record.Route{At: read.To, Room: room, Owner: state.Owner, Epoch: state.Epoch})
	})
	return state, true
}

func (a *api) readEverywhere(ctx context.Context, room string) {
	var reads sync.WaitGroup
	for _, url := range a.urls {
		reads.Go(func() { a.read(ctx, url, room) })
	}
	reads.Wait()
}

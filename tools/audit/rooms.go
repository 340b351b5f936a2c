package main

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// Numbered values tell a read which write it saw.
func numberedName(n int) record.Value { return record.Value{Name: record.NamePrefix + strconv.Itoa(n)} }

func numberedBudget(n int) record.Value {
	return record.Value{Budget: record.Budget{Ratio: 1, Burst: n, MaxAgeMS: 400}}
}

// callFor gives the call that sets a budget, deletes a room, or adds, limits or removes a member.
func callFor(room, key string, value record.Value) (method, path string, body any) {
	path = "rooms/" + room
	if member, ok := strings.CutSuffix(key, record.LimitsSuffix); ok {
		return http.MethodPatch, path + "/members/" + member, permissionsFor(value.Limits)
	}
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

// write repeats a change, and reports whether it was acknowledged.
func (a *api) write(ctx context.Context, room, key string, value record.Value) bool {
	method, path, body := callFor(room, key, value)
	write := a.attempt(ctx, method, path, body, false)
	a.note(write, room, map[string]record.Value{key: value}, nil)
	return write.Acked != 0
}

// create makes a room that holds these values, in place of one that held the former.
func (a *api) create(ctx context.Context, room string, values, former map[string]record.Value) bool {
	people := []map[string]string{}
	for _, member := range members(values) {
		person := map[string]string{"id": member, "name": values[member].Name}
		if values[member+record.LimitsSuffix].Limits.Assistant {
			person["role"] = "assistant"
		}
		people = append(people, person)
	}
	write := a.attempt(ctx, http.MethodPut, "rooms/"+room, map[string]any{"members": people, "budget": values[record.BudgetKey].Budget}, false)
	a.note(write, room, values, former)
	return write.Acked != 0
}

// delete ends a room that holds these values. If hasty, it is content to hear that the deletion is stored.
func (a *api) delete(ctx context.Context, room string, values map[string]record.Value, hasty bool) {
	a.note(a.attempt(ctx, http.MethodDelete, "rooms/"+room, nil, hasty), room, nil, values)
}

func (a *api) attempt(ctx context.Context, method, path string, body any, hasty bool) record.Write {
	a.steady.RLock()
	defer a.steady.RUnlock()
	write := record.Write{Began: a.recorder.Now()}
	var answer []byte
	answer, write.Abandoned = a.insistUntil(ctx, method, path, body, func(refusal []byte) bool {
		var why struct{ Code string }
		write.GivenUp = hasty && json.Unmarshal(refusal, &why) == nil && why.Code == "pending"
		return write.GivenUp
	})
	if answer != nil {
		write.Acked = a.recorder.Now()
	}
	return write
}

// note records one call as a write of each value, and as the end of each former value that it lacks.
func (a *api) note(write record.Write, room string, values, former map[string]record.Value) {
	keys := map[string]record.Value{}
	maps.Copy(keys, former)
	maps.Copy(keys, values)
	a.recorder.Edit(func(r *record.Record) {
		for key := range keys {
			write.Room, write.Key, write.Value = room, key, values[key]
			r.Writes = append(r.Writes, write)
		}
	})
}

// token returns nothing if ctx ended first.
func (a *api) token(ctx context.Context, room, member string) string {
	var grant struct{ Token string }
	answer, _ := a.insist(ctx, http.MethodPost, "rooms/"+room+"/members/"+member+"/token", nil)
	_ = json.Unmarshal(answer, &grant) // No answer, no token.
	return grant.Token
}

type roomState struct {
	Members []struct {
		ID, Name, Role string
		permissions
	}
	Budget         record.Budget
	Owner, Standby string
	Epoch          int64
}

// read asks one node for a room, and reports whether it answered.
func (a *api) read(ctx context.Context, url, room string) (state roomState, ok bool) {
	a.steady.RLock()
	defer a.steady.RUnlock()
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
		read.Values[member.ID+record.LimitsSuffix] = record.Value{Limits: member.limits(member.Role)}
	}
	a.recorder.Edit(func(r *record.Record) {
		r.Reads = append(r.Reads, read)
		r.Routes = append(r.Routes, record.Route{At: read.To, Since: read.From, Room: room, Owner: state.Owner, Epoch: state.Epoch})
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

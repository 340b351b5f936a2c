package api

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// DefaultTokenTTL outlasts a double lesson, since a reconnect needs the token again.
	DefaultTokenTTL = 6 * time.Hour
	// MaxTokenTTL lets an application send out next week's links.
	MaxTokenTTL = 30 * 24 * time.Hour
	// MaxPageSize keeps a page to a few megabytes.
	MaxPageSize     = 5000
	defaultPageSize = 100
	// noteUseEvery keeps a room's last use true to the day while nothing expires, since expiry may be turned on later.
	noteUseEvery = 24 * time.Hour
)

func limitOf(r *http.Request, limit, most int) (int, error) {
	if text := r.URL.Query().Get("limit"); text != "" {
		if limit, _ = strconv.Atoi(text); limit < 1 || limit > most {
			return 0, invalid("limit", "must be from 1 to %d", most)
		}
	}
	return limit, nil
}

func (s *server) listRooms(r *http.Request) (any, error) {
	limit, err := limitOf(r, defaultPageSize, MaxPageSize)
	if err != nil {
		return nil, err
	}
	found, err := s.Store.List(r.Context(), r.URL.Query().Get("after"), limit, 0)
	if err != nil {
		return nil, err
	}
	page := RoomPage{Rooms: make([]Room, 0, len(found.Rooms))}
	for _, record := range found.Rooms {
		if !record.Closed {
			page.Rooms = append(page.Rooms, s.roomOf(record))
		}
	}
	for _, key := range found.Unreadable {
		page.Unreadable = append(page.Unreadable, store.RoomOf(key))
	}
	if found.More {
		page.Next = found.Rooms[len(found.Rooms)-1].ID
	}
	return page, nil
}

func (s *server) getRoom(r *http.Request) (any, error) {
	read := s.openRoom
	if r.URL.Query().Get("settle") == "true" {
		read = s.settleRoom
	}
	record, err := read(r)
	return s.roomOf(record), err
}

// settleRoom is openRoom by a write that changes nothing, which voids any earlier one that still waits in the store.
func (s *server) settleRoom(r *http.Request) (room.Room, error) {
	if full, _ := s.keys(); Authorize(r, full) != nil {
		return room.Room{}, &Error{Code: CodeForbidden, Message: "this API key is read-only, and settle writes"}
	}
	record, err := s.Store.Upsert(r.Context(), r.PathValue("room"), func(record *room.Room) error {
		if record.Revision == 0 {
			return store.ErrNotFound
		}
		return nil
	})
	if err == nil && record.Closed {
		err = store.ErrNotFound
	}
	return record, err
}

func (s *server) getBudget(r *http.Request) (any, error) {
	record, err := s.openRoom(r)
	return budgetOf(record.Budget), err
}

func (s *server) putRoom(r *http.Request) (any, error) {
	change, err := readBody[roomBody](r, maxBody)
	if err != nil {
		return nil, err
	}
	var isNew bool
	put := func(record *room.Room) error {
		if isNew = record.Revision == 0 || record.Closed; isNew {
			record.Reopen(s.Clock.Now())
		}
		before := record.Clone()
		if err := applyRoomChange(change, record); err != nil {
			return err
		}
		if s.touch(record); change.Members == nil || isNew {
			return nil
		}
		record.NoteRemoval(room.AnyoneElse, s.Clock.Now())
		return refuseStaleList(change.Members, before, *record, s.Clock.Now())
	}
	record, err := s.upsert(r, put, change.Members...)
	if err != nil {
		return nil, err
	}
	answer := s.roomOf(s.toAnswer(r, record, put))
	if isNew {
		return created{answer}, s.awaitApplied(r.Context(), record)
	}
	return answer, s.awaitApplied(r.Context(), record)
}

// toAnswer shows a repeat the change that its earlier try made, though others may have followed.
func (s *server) toAnswer(r *http.Request, record room.Room, change store.Change) room.Room {
	if !callOf(r).done {
		return record
	}
	if record = record.Clone(); record.ID == "" {
		record = room.New(r.PathValue("room"), s.Clock.Now())
	}
	_ = change(&record) // it passed when it was made
	return record
}

// deleteAnyRoom also deletes a room whose record cannot be read. No other call can change that one.
func (s *server) deleteAnyRoom(r *http.Request) (any, error) {
	if answer, err := s.deleteRoom(r); !errors.Is(err, store.ErrUnreadable) {
		return answer, err
	}
	ctx, cancel := whileWanted(r)
	defer cancel()
	c := callOf(r)
	c.mayBeStored = true
	unlessLate := func(calls room.Calls) error { return c.refuseIfUndoing(calls, s.Clock.Now()) }
	if err := s.Store.CloseUnreadable(ctx, r.PathValue("room"), unlessLate); err != nil {
		return nil, err
	}
	return s.deleteRoom(r)
}

// deleteRoom keeps the record, closed, until its relays have applied that. So a
// repeat after "pending" still knows whom to wait for.
func (s *server) deleteRoom(r *http.Request) (any, error) {
	closed, err := s.remove(r, func(record *room.Room) error {
		record.Close()
		record.NoteRemoval(room.AnyoneElse, s.Clock.Now())
		return nil
	})
	if errors.Is(err, store.ErrNotFound) {
		err = nil
	}
	if err != nil || !closed.Closed {
		return nil, err
	}
	if closed.Attendance.AnyoneThere() { // the owner deletes it, after storing when each was last heard
		return nil, nil
	}
	// The evidence is for this closing alone. If the record has changed since, or this fails, it goes once it is silent.
	_ = s.Store.DeleteClosed(r.Context(), closed)
	return nil, nil
}

func (s *server) putMember(r *http.Request) (any, error) {
	m, err := readBody[MemberChange](r, maxBody)
	if err != nil {
		return nil, err
	}
	id := r.PathValue("member")
	if m.ID != "" && m.ID != id {
		return nil, invalid("id", "differs from the member in the path")
	}
	m.ID = id
	var existed bool
	record, err := s.update(r, func(record *room.Room) error {
		before := record.Clone()
		_, existed = record.Member(id)
		if err := applyMember(m, record); err != nil {
			return err
		}
		return cmp.Or(refuseIfStale(m, false, before, *record, s.Clock.Now()), record.CheckSize())
	}, m)
	stored, _ := record.Member(id)
	if existed {
		return s.loneMemberOf(r, stored), err
	}
	return created{s.loneMemberOf(r, stored)}, err
}

func (s *server) removeMember(r *http.Request) (any, error) {
	_, err := s.remove(r, func(record *room.Room) error {
		record.RemoveMember(r.PathValue("member"))
		record.NoteRemoval(r.PathValue("member"), s.Clock.Now())
		return nil
	})
	return nil, err
}

func (s *server) setBudget(r *http.Request) (any, error) {
	change, err := readBody[BudgetChange](r, maxBody)
	if err != nil {
		return nil, err
	}
	record, err := s.update(r, func(record *room.Room) error { return applyBudgetChange(change, &record.Budget) })
	return budgetOf(record.Budget), err
}

func (s *server) makeToken(r *http.Request) (any, error) {
	asked, err := readBody[TokenRequest](r, maxBody)
	if err != nil {
		return nil, err
	}
	ttl := DefaultTokenTTL
	if seconds := asked.TTLSeconds; seconds != nil {
		if most := int(MaxTokenTTL.Seconds()); *seconds < 1 || *seconds > most {
			return nil, invalid("ttl_seconds", "must be from 1 to %d", most)
		}
		ttl = time.Duration(*seconds) * time.Second
	}
	expires := s.Clock.Foremost().UTC().Add(ttl + time.Second).Truncate(time.Second) // a JWT counts whole seconds
	var m room.Member
	record, err := s.Store.UpdateSeldom(r.Context(), r.PathValue("room"), func(record *room.Room) (altered bool, _ error) {
		var ok bool
		if m, ok = record.Member(r.PathValue("member")); !ok {
			return false, room.ErrNoMember
		}
		// The room must not expire before its lesson. For a short token, it is enough
		// that most of its time is left, so tokens at the start of a lesson cost no write.
		if s.Clock.Now().Sub(record.Used) > cmp.Or(s.RoomExpiry/10, noteUseEvery) {
			s.touch(record)
			altered = true
		}
		if ttl > DefaultTokenTTL && expires.After(record.Booked) {
			record.Booked, altered = expires, true
		}
		return altered, nil
	})
	if err != nil {
		return nil, err
	}
	signed, err := s.SignToken(r.Context(), token.Claims{Room: record.ID, Member: m.ID, Incarnation: m.Incarnation, Expires: expires})
	return Token{Token: signed, Expires: expires, URLs: append([]string{}, s.Cluster.JoinURLs(record)...)}, err
}

// openRoom reads the room that the path names. One that is being deleted is not found.
func (s *server) openRoom(r *http.Request) (room.Room, error) {
	record, err := s.Store.Get(r.Context(), r.PathValue("room"))
	if err == nil && record.Closed {
		err = store.ErrNotFound
	}
	return record, err
}

// update changes the room that the path names, and waits until that is in force.
// Nothing is stored for a room that is closed or missing, so that is never pending.
func (s *server) update(r *http.Request, change store.Change, adds ...MemberChange) (room.Room, error) {
	record, isMissing, err := s.changeExisting(r, func(record *room.Room) error {
		if record.Closed {
			return store.ErrNotFound
		}
		s.touch(record)
		return change(record)
	}, adds...)
	if pending := JoinPending(err); isMissing && pending != nil {
		err = mayBeCarried(pending.Relays)
	}
	return s.toAnswer(r, record, change), err
}

// remove is update for a change that a room's absence fulfils. Callers take "not found"
// for done, so it is pending until the room's media has ended.
func (s *server) remove(r *http.Request, change store.Change) (room.Room, error) {
	var wasClosed bool
	record, _, err := s.changeExisting(r, func(record *room.Room) error {
		if wasClosed = record.Closed; wasClosed {
			return nil
		}
		s.touch(record)
		return change(record)
	})
	if err == nil && wasClosed {
		err = store.ErrNotFound
	}
	return record, err
}

// changeExisting waits even if nothing changed, as the call may repeat one that was pending.
// It waits for a missing room too, since an earlier store may have had it.
func (s *server) changeExisting(r *http.Request, change store.Change, adds ...MemberChange) (_ room.Room, isMissing bool, _ error) {
	record, err := s.upsert(r, func(record *room.Room) error {
		if record.Revision == 0 {
			return store.ErrNotFound
		}
		return change(record)
	}, adds...)
	if errors.Is(err, store.ErrNotFound) {
		return record, true, cmp.Or(s.awaitEarlierStores(r.Context(), 0), err)
	}
	if err == nil {
		err = s.awaitApplied(r.Context(), record)
	}
	return record, false, err
}

// touch puts off the room's expiry.
func (s *server) touch(record *room.Room) { record.Used = s.Clock.Now().UTC().Truncate(time.Second) }

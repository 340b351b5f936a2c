package api

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// Each member of a room that is read has a version. Writing them back must not undo what has changed since.

// version has a digest of each thing that was read, so that only a write which would undo something is refused.
type version struct{ room, list, member, permissions string }

func versionOf(record room.Room, m room.Member) version {
	const length = 6
	var list []string
	for _, other := range record.Members {
		list = append(list, other.ID, other.Name, string(other.Role))
	}
	return version{
		digest(record.ID)[:length], digest(list...)[:length],
		digest(m.ID, m.Name, string(m.Role))[:length], digest(fmt.Sprint(m.Denied, m.Waiting))[:length],
	}
}

func (v version) String() string {
	return strings.Join([]string{v.room, v.list, v.member, v.permissions}, ".")
}

func parseVersion(text string) (version, error) {
	if parts := strings.Split(text, "."); len(parts) == 4 {
		return version{parts[0], parts[1], parts[2], parts[3]}, nil
	}
	return version{}, invalid("version", "must be as it was read, or be left out")
}

// refuseIfStale judges one member of a write, which may be of the whole list, by the room before and after it.
func refuseIfStale(given MemberChange, inList bool, before, after room.Room, now time.Time) error {
	was, existed := before.Member(given.ID)
	will, _ := after.Member(given.ID)
	present, next := versionOf(before, was), versionOf(after, will)
	if given.Version == "" {
		if inList && undoesRuling(given, before, will, now) {
			return &Error{Code: CodeStale, Field: "members", Message: "the list would undo a recent change to " + given.ID +
				"; send each member's version as you read it, or change that member by their own path"}
		}
		return nil
	}
	read, err := parseVersion(given.Version)
	if err != nil || read.room != present.room { // a member may be copied from another room
		return err
	}
	undoes := func(read, present, next string) bool { return read != present && next != present }
	byList := inList && read.list != ""
	if byList && undoes(read.list, present.list, next.list) || !byList && undoes(read.member, present.member, next.member) ||
		existed && undoes(read.permissions, present.permissions, next.permissions) {
		return &Error{Code: CodeStale, Field: "version", Message: "the members have changed since " + given.ID +
			" was read, and this would undo that; read the room again"}
	}
	return nil
}

// undoesRuling judges an entry of a list that has no versions, and so may have been read before a recent call on that member.
func undoesRuling(given MemberChange, before room.Room, will room.Member, now time.Time) bool {
	ruling := before.RuledAlone(given.ID, now)
	was, existed := before.Member(given.ID)
	// A caller whose types lack the version drops it, and sends every other field of a read.
	looksRead := given.Name != nil && given.Role != "" && given.MayPublish != nil && given.Waiting != nil
	if !existed { // a backend that removes someone and lists them again may mean to revoke their tokens
		return ruling.Removed && (ruling.ByTutor || looksRead)
	}
	return looksRead && ((was.Denied^will.Denied)&ruling.Sources != 0 || was.Waiting != will.Waiting && ruling.Waiting)
}

// refuseStaleList goes by the members that have a version, if any has.
func refuseStaleList(list []MemberChange, before, after room.Room, now time.Time) error {
	hasVersions := slices.ContainsFunc(list, func(m MemberChange) bool { return m.Version != "" })
	for _, m := range list {
		if err := refuseIfStale(m, true, before, after, now); err != nil && hasVersions == (m.Version != "") {
			return err
		}
	}
	return nil
}

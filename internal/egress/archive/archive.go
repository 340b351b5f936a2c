// Package archive keeps what outlives a lesson, in a directory or an S3 bucket. A file can be made
// and removed, and never replaced. A room's recordings are under its RoomFolder.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// Archive holds files under names with slashes. A folder's name ends with one. Any goroutine may call it.
type Archive interface {
	// Create makes a file whole or not at all. If there is one of that name, it fails with fs.ErrExist.
	Create(ctx context.Context, name string, data []byte) error
	Read(ctx context.Context, name string) ([]byte, error)
	// Files lists those in a folder and below it.
	Files(ctx context.Context, folder string) ([]File, error)
	// Folders lists those right inside a folder.
	Folders(ctx context.Context, folder string) ([]string, error)
	// Remove deletes a file or a whole folder for good, if it is there, and counts the files.
	Remove(ctx context.Context, name string) (int, error)
}

// File is one entry of a listing.
type File struct {
	Name string
	Size int64
	Made time.Time
}

// Open takes a directory that exists, or s3://BUCKET/PREFIX.
func Open(location string) (Archive, error) {
	if strings.Contains(location, "://") {
		return openBucket(location)
	}
	return openDirectory(location)
}

const (
	// Rooms holds a folder for each room.
	Rooms = "rooms/"
	// erasures holds an empty file for each Erase, named by its room and its time.
	erasures = "erased/"
)

// Escape turns any text into one part of a name, which means nothing to a path, a shell or a URL.
func Escape(text string) string {
	escaped := strings.NewReplacer("+", "%20", "~", "%7E").Replace(url.QueryEscape(text))
	if text == "" {
		return "%"
	} else if text[0] == '.' || text[0] == '-' {
		return fmt.Sprintf("%%%02X%s", text[0], escaped[1:])
	}
	return escaped
}

// Unescape undoes Escape.
func Unescape(part string) string {
	text, _ := url.PathUnescape(part)
	return text
}

// RoomFolder is the folder of a room's files.
func RoomFolder(room string) string { return Rooms + Escape(room) + "/" }

// RoomOf returns the room of a name under Rooms.
func RoomOf(name string) string {
	part, _, _ := strings.Cut(strings.TrimPrefix(name, Rooms), "/")
	return Unescape(part)
}

// Erase removes all of a room's files, and counts them. It leaves a note, by which each Spool drops those that it still holds.
func Erase(ctx context.Context, a Archive, room string) (int, error) {
	return WithNote(ctx, a, erasures+Escape(room)+"/", time.Now(), func() (int, error) { return a.Remove(ctx, RoomFolder(room)) })
}

func erasedAt(ctx context.Context, a Archive, room string) (time.Time, error) {
	return LastNote(ctx, a, erasures+Escape(room)+"/")
}

// WithNote leaves a note of a time in a folder, and then erases.
func WithNote(ctx context.Context, a Archive, folder string, at time.Time, erase func() (files int, err error)) (int, error) {
	note := folder + strconv.FormatInt(at.UnixMilli()+1, 10)
	if err := a.Create(ctx, note, nil); err != nil && !errors.Is(err, fs.ErrExist) {
		// A full archive must still be erasable, and that may make space for the note.
		count, failed := erase()
		return count, errors.Join(failed, a.Create(ctx, note, nil))
	}
	return erase()
}

// LastNote is the latest time that is noted in a folder, or zero.
func LastNote(ctx context.Context, a Archive, folder string) (last time.Time, err error) {
	notes, err := a.Files(ctx, folder)
	for _, note := range notes {
		if ms, err := strconv.ParseInt(strings.TrimPrefix(note.Name, folder), 10, 64); err == nil && time.UnixMilli(ms).After(last) {
			last = time.UnixMilli(ms)
		}
	}
	return last, err
}

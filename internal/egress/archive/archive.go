// Package archive keeps what outlives a lesson, in a directory or an S3 bucket. A file can be made
// and removed, and never replaced. A room's recordings are under its RoomFolder.
package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path/filepath"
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
	// Withdraw takes a file out of the listings, even where it cannot be deleted for good.
	Withdraw(ctx context.Context, name string) error
}

// File is one entry of a listing.
type File struct {
	Name string
	Size int64
	Made time.Time
}

// Open takes a directory that exists, or s3://BUCKET/PREFIX.
func Open(location string) (Archive, error) {
	if isBucket(location) {
		return orNil(openBucket(location))
	}
	return orNil(openDirectory(location))
}

// orNil keeps a nil pointer from passing for an archive.
func orNil(a Archive, err error) (Archive, error) {
	if err != nil {
		return nil, err
	}
	return a, nil
}

func isBucket(location string) bool { return strings.Contains(location, "://") }

// FullLocation makes a directory's path absolute.
func FullLocation(location string) string {
	if absolute, err := filepath.Abs(location); err == nil && location != "" && !isBucket(location) {
		return absolute
	}
	return location
}

// Rooms holds a folder for each room.
const Rooms = "rooms/"

var plainer = strings.NewReplacer("+", "%20", "~", "%7E")

// Escape turns any text into one part of a name, which means nothing to a path, a shell or a URL.
func Escape(text string) string {
	escaped := plainer.Replace(url.QueryEscape(text))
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

// Ensure is Create for a name that only this data can have. A file that exists is then from an earlier try.
func Ensure(ctx context.Context, a Archive, name string, data []byte) error {
	if err := a.Create(ctx, name, data); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// clockReadings holds a file for a moment, to be dated.
const clockReadings = "clock/"

// Now is the time by the archive's own clock, which for a bucket or a file server is another machine's.
func Now(ctx context.Context, a Archive) (time.Time, error) {
	folder := clockReadings + rand.Text() + "/"
	if err := a.Create(ctx, folder+"now", nil); err != nil {
		return time.Time{}, err
	}
	defer a.Withdraw(ctx, folder+"now") //nolint:errcheck // it is empty
	files, err := a.Files(ctx, folder)
	if len(files) == 0 {
		return time.Time{}, cmp.Or(err, fs.ErrNotExist)
	}
	return files[0].Made, nil
}

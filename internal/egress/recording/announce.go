package recording

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// A recorder leaves a mark in the archive when it begins, which goes once the cluster has stored recording.ready.
// So any other recorder can announce what a dead one had recorded.

const (
	unannounced    = "unannounced/" // + room + "/" + time
	leftoversEvery = 30 * time.Second
	markAgainAfter = time.Second
)

func marksOf(room string) string { return unannounced + archive.Escape(room) + "/" }

func (s *Service) mark(ctx context.Context, room string, began time.Time) {
	for ok := true; ok; ok = wait.Sleep(ctx, markAgainAfter) {
		if err := s.Archive.Create(ctx, marksOf(room)+strconv.FormatInt(began.UnixMilli(), 10), nil); err == nil || errors.Is(err, fs.ErrExist) {
			return
		}
	}
}

func (s *Service) announceLeftovers(ctx context.Context) {
	for ok := true; ok; ok = wait.Sleep(ctx, leftoversEvery) {
		marks, _ := s.Archive.Files(ctx, unannounced) // the spool reports an archive that is down
		byRoom := map[string][]archive.File{}
		for _, mark := range marks {
			room := archive.Unescape(path.Base(path.Dir(mark.Name)))
			byRoom[room] = append(byRoom[room], mark)
		}
		for room, marks := range byRoom {
			s.announceMarked(ctx, room, marks)
		}
	}
}

// announce leaves what it cannot do now to announceLeftovers.
func (s *Service) announce(ctx context.Context, room string) {
	marks, _ := s.Archive.Files(ctx, marksOf(room))
	s.announceMarked(ctx, room, marks)
}

func (s *Service) announceMarked(ctx context.Context, room string, marks []archive.File) {
	if len(marks) == 0 || s.records(room) || s.Spool.Holds(ctx, room) {
		return
	}
	// The earliest names the event, so it is removed last.
	slices.SortFunc(marks, func(a, b archive.File) int { return strings.Compare(b.Name, a.Name) })
	began, _ := strconv.ParseInt(path.Base(marks[len(marks)-1].Name), 10, 64)
	var answer apiclient.Announcement
	err := apiclient.Repeat(ctx, 2*callWithin, func() (err error) {
		answer, err = s.API.AnnounceRecording(ctx, room, apiclient.RecordingReady{
			Started: time.UnixMilli(began).UTC(), Location: strings.TrimSuffix(s.Location, "/") + "/" + recordingsFolder(room),
		})
		return err
	})
	for _, mark := range marks {
		if err == nil && answer.Announced {
			_, err = s.Archive.Remove(ctx, mark.Name)
		}
	}
	if err != nil && ctx.Err() == nil {
		s.Log.Warn("a recording will be announced later", "room", room, "error", err)
	}
}

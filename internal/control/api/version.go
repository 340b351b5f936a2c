package api

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/recorders"
	"github.com/brightbay/brightrelay/internal/platform/connlimit"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func (s *server) raiseVersion(r *http.Request) (any, error) {
	body, err := readBody[apiclient.VersionChange](r, maxBody)
	if err != nil {
		return nil, err
	}
	if body.Version < compat.Oldest || body.Version > compat.Newest {
		return nil, invalid("version", "must be from %d to %d, the newest that this node's program has", compat.Oldest, compat.Newest)
	}
	ctx, cancel := whileWanted(r)
	defer cancel()
	if body.Version >= room.Erasing.Since && s.Store.Version() < room.Erasing.Since {
		if err := s.checkRaise(ctx, body.Version); err != nil {
			return nil, err
		} else if err := s.Store.RepeatJobs(ctx); err != nil { // for what earlier programs have written since
			return nil, err
		}
	}
	if err = s.Store.RaiseWithListed(ctx, body.Version); err == nil && body.Version >= room.Erasing.Since {
		_, err = s.Store.RaiseCounter(ctx, room.JobCounter{Since: room.MillisOf(s.Clock.Now())})
	}
	return nil, err
}

// checkRaise names the relays first, since they are upgraded first.
func (s *server) checkRaise(ctx context.Context, to compat.Version) error {
	return cmp.Or(s.Store.CheckRaise(ctx, to), s.refuseOlderRecorder(ctx, "a recorder of an earlier release is running, or was until a moment ago: upgrade it first"))
}

// followOlderRecorder notes one of release 0.6 for as long as its own connection is open. A pause leaves that open, and an exit does not.
func (s *server) followOlderRecorder(r *http.Request) {
	note := func() { s.noteOlder.Do(func() { go s.noteOlderRecorder() }) } // a report needs no store
	note()
	conn := connlimit.Conn(r.Context())
	isProxys := slices.ContainsFunc([]string{"Forwarded", "X-Forwarded-For", "X-Real-Ip", "Via"}, func(name string) bool { return r.Header.Get(name) != "" })
	if conn == nil || isProxys {
		return
	} else if _, isFollowed := s.olderConns.LoadOrStore(conn, true); isFollowed {
		return
	}
	go func() {
		defer s.olderConns.Delete(conn)
		for ; isOpen(conn) && s.Store.Version() < room.Erasing.Since; time.Sleep(recorders.ReportEvery) {
			note()
		}
	}()
}

func isOpen(conn net.Conn) bool {
	if inner, wraps := conn.(interface{ NetConn() net.Conn }); wraps {
		return isOpen(inner.NetConn())
	} else if socket, is := conn.(syscall.Conn); is {
		raw, err := socket.SyscallConn()
		return err == nil && raw.Control(func(uintptr) {}) == nil
	}
	return false
}

func (s *server) noteOlderRecorder() {
	ctx, cancel := context.WithTimeout(context.Background(), recorders.ReportEvery)
	defer cancel()
	_ = s.Store.NoteOlderRecorder(ctx, room.MillisOf(s.Clock.Now())) // its next report tries again
}

// refuseOlderRecorder returns nil only if no node has heard one of release 0.6 lately, and this node would have.
func (s *server) refuseOlderRecorder(ctx context.Context, refusal compat.Error) error {
	heard, err := s.Store.OlderRecorder(ctx)
	if s.Cluster.Holdings().HearsOlder() || s.Clock.Now().Sub(heard.Time()).Abs() <= recorders.HeardAllAfter {
		return refusal
	} else if s.ServesSince != nil && (s.ServesSince().IsZero() || time.Since(s.ServesSince()) < recorders.HeardAllAfter) {
		return &Error{Code: CodeUnavailable, Message: "this node has just started, and has yet to hear every recorder", Unstored: true}
	}
	return err
}

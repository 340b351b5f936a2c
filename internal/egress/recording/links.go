package recording

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// maxWatching requests are served at once. Each holds one piece, and may borrow spare ones.
const maxWatching = 128

// Links serves the videos of the cluster's links. It must come after Open, and before Run.
func (s *Service) Links() http.Handler {
	watching, spare, mux := make(chan struct{}, maxWatching), make(chan struct{}, sparePieces), http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "private, no-store")
		w.Header().Set("Referrer-Policy", "no-referrer")
		select {
		case watching <- struct{}{}:
			defer func() { <-watching }()
			s.serveLink(w, r, spare)
		default:
			refuseLink(w, http.StatusServiceUnavailable, "", "Too many people are watching. Try again in a moment.")
		}
	})
	return mux
}

func refuseLink(w http.ResponseWriter, status int, state apiclient.LinkState, text string) {
	if w.Header().Set(apiclient.LinkStateHeader, string(state)); status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "10")
	}
	http.Error(w, text, status)
}

func (s *Service) serveLink(w http.ResponseWriter, r *http.Request, spare chan struct{}) {
	token := strings.TrimSuffix(r.URL.Path[strings.LastIndexByte(r.URL.Path, '/')+1:], ".mp4") // a proxy may keep its prefix
	if strings.Contains(r.Header.Get("Range"), ",") {                                          // each range could cost a read of the archive, and a server may ignore them
		r.Header.Del("Range")
	}
	file, err := s.openLink(r.Context(), token, r.Method == http.MethodGet && r.Header.Get("Range") != "")
	switch {
	case err == nil:
		file.spare = spare
		defer file.close()
		w.Header().Set(apiclient.LinkStateHeader, string(apiclient.LinkReady))
		w.Header().Set("Content-Type", "video/mp4")
		w.Header().Set("Etag", `"`+file.Edition+`"`)
		http.ServeContent(patient{w}, r, "", time.Time{}, io.NewSectionReader(file, 0, file.Bytes))
	case errors.Is(err, errNoLink):
		refuseLink(w, http.StatusNotFound, "", "This link has expired, or is not valid.")
	case errors.Is(err, ErrNoRecording), errors.Is(err, ErrNotThere):
		refuseLink(w, http.StatusNotFound, apiclient.LinkNone, "There is no recording of this lesson.")
	case errors.Is(err, errUnfinished):
		refuseLink(w, http.StatusServiceUnavailable, apiclient.LinkPreparing, "This video is being prepared. Try again in a few minutes.")
	case errors.Is(err, errUnmade):
		refuseLink(w, http.StatusInternalServerError, apiclient.LinkFailed, "This video could not be made.")
	default:
		s.linkWarning.Do(func() { s.Log.Warn("a link cannot be served", "error", err) })
		refuseLink(w, http.StatusServiceUnavailable, "", "This video cannot be played just now. Try again in a moment.")
	}
}

var errNoLink, errUnmade = errors.New("the cluster refuses the link"), errors.New("the video could not be made")

// checkLink asks the cluster at each request, so a link dies as soon as an erasure is stored.
func (s *Service) checkLink(ctx context.Context, token string) (grant apiclient.LinkGrant, err error) {
	var refused bool
	err = s.askRelays(func(relay *apiclient.Client) (done bool, err error) {
		grant, err = relay.CheckLink(ctx, apiclient.LinkCheck{Token: token, Place: s.bound.PlaceID()})
		refused = apiclient.CodeOf(err) == apiclient.CodeForbidden
		return err == nil || refused, err
	})
	if refused {
		return grant, errNoLink
	} else if err == nil && grant.Unfinished {
		return grant, errUnfinished
	}
	return grant, err
}

// openLink orders a video that is not there.
func (s *Service) openLink(ctx context.Context, token string, isRange bool) (*pieces, error) {
	grant, err := s.checkLink(ctx, token)
	id, unparsed := room.ParseLessonID("lesson", grant.Lesson)
	if err := cmp.Or(err, unparsed); err != nil {
		return nil, err
	}
	v, err := findState(ctx, s.Archive, id, grant.Member)
	if v.erasure > grant.Erasure { // the cluster may no longer keep that job
		return nil, errNoLink
	} else if err != nil {
		return nil, err
	}
	if v.folder = s.studio.played.folderOf(v); v.folder == "" || !isRange {
		if v.folder, err = v.name(ctx, s.Archive); err != nil {
			return nil, err
		}
		s.studio.played.note(v)
	}
	file, err := v.open(ctx, s.Archive)
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	if err = s.studio.order(v); err != nil && !errors.Is(err, errTooManyOrders) {
		return nil, errors.Join(errUnmade, err)
	}
	return nil, cmp.Or(err, errUnfinished)
}

// playedFor a player's ranges need not list the lesson's files again. An erasure changes the state, and so counts at once.
const playedFor = time.Minute

// played has the folders of videos, by their state and member.
type played struct {
	mu      sync.Mutex
	folders map[[2]string]found
}

type found struct {
	folder string
	at     time.Time
}

func (p *played) folderOf(v video) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if f := p.folders[[2]string{v.state, v.member}]; time.Since(f.at) < playedFor {
		return f.folder
	}
	return ""
}

func (p *played) note(v video) {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.folders, func(_ [2]string, f found) bool { return time.Since(f.at) >= playedFor })
	p.folders[[2]string{v.state, v.member}] = found{v.folder, time.Now()}
}

// patient gives each write its own time, so that a paused player or a dead one holds no place for long.
type patient struct{ http.ResponseWriter }

func (w patient) Write(data []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(time.Minute)) // a test's has none
	return w.ResponseWriter.Write(data)
}

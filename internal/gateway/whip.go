package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"mime"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/gateway/whip"
)

// WHIP's HTTP side (RFC 9725). docs/whip.md is the reference.

const (
	whipPath = "/v1/whip"
	// sourcePlaces is what a source costs, in programs.
	sourcePlaces = 2
	// mostOffer is five times a browser's.
	mostOffer, bodyWithin = 32 << 10, 10 * time.Second
)

// The codes that only WHIP has.
const (
	codeBadRequest = "bad_request"
	codeBadType    = "bad_content_type"
	codeBadOffer   = "bad_offer"
	codeBadMedia   = "bad_media"
	codeForbidden  = "forbidden"
	codeNoSession  = "no_session"
	codeSilent     = "silent"
)

// statuses has those of a code that is neither a final 403 nor a passing 503.
var statuses = map[string]int{
	string(client.CodeBadToken): http.StatusUnauthorized,
	codeBadRequest:              http.StatusBadRequest,
	codeBadType:                 http.StatusUnsupportedMediaType,
	codeBadOffer:                http.StatusUnprocessableEntity,
	codeTooFast:                 http.StatusUnprocessableEntity,
	codeNoSession:               http.StatusNotFound,
}

func (g *Gateway) routeWHIP(mux *http.ServeMux) {
	nothing := func(w http.ResponseWriter, _ *http.Request) error {
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	for pattern, serve := range map[string]func(http.ResponseWriter, *http.Request) error{
		"POST %s": g.publish, "GET %s": nothing, "OPTIONS %s": nothing,
		"DELETE %s/{session}": g.endSource, "PATCH %s/{session}": g.trickle, "GET %s/{session}": nothing, "OPTIONS %s/{session}": nothing,
	} {
		mux.HandleFunc(fmt.Sprintf(pattern, whipPath), func(w http.ResponseWriter, r *http.Request) {
			// No cookie counts here, so any page may call.
			header := w.Header()
			header.Set("Access-Control-Allow-Origin", "*")
			header.Set("Access-Control-Allow-Methods", "POST, PATCH, DELETE")
			header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match")
			header.Set("Access-Control-Expose-Headers", "Location")
			header.Set("Accept-Post", "application/sdp")
			if err := serve(w, r); err != nil {
				g.refuse(w, r, failureOf(err))
			}
		})
	}
}

// refuse also logs, since ffmpeg and OBS show only the status.
func (g *Gateway) refuse(w http.ResponseWriter, r *http.Request, f *failure) {
	status := cmp.Or(statuses[f.Code], http.StatusForbidden)
	if status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	} else if !f.Final {
		status = http.StatusServiceUnavailable
		w.Header().Set("Retry-After", "2")
	}
	if r.Method == http.MethodPost {
		g.metrics.ends.WithLabelValues(f.Code).Inc()
		g.refusals.Do(func() { g.config.Log.Warn("source refused", "error", f) })
	}
	http.Error(w, f.Error(), status)
}

func readBody(w http.ResponseWriter, r *http.Request, kind string) (string, error) {
	if given, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); given != kind {
		return "", final(codeBadType, "the body must be %s", kind)
	}
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(bodyWithin)) // every server of ours has it
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, mostOffer))
	if err != nil {
		return "", final(codeBadRequest, "the body may have 32 KiB, and take 10 s")
	}
	return string(body), control.SetReadDeadline(time.Time{})
}

func (g *Gateway) newSource(query url.Values) (*source, error) {
	s := &source{sound: client.Microphone, picture: client.Camera, rosters: make(chan []client.Person, 1), metrics: g.metrics, meter: newEar(speechRate, nil)}
	switch query.Encode() {
	case "", "source=camera":
	case "source=screen":
		s.sound, s.picture = client.ScreenAudio, client.Screen
	default:
		return nil, final(codeBadRequest, "the only parameter is source, which is camera or screen")
	}
	return s, nil
}

// publish reads the offer before it joins, so that a bad one replaces nobody.
func (g *Gateway) publish(w http.ResponseWriter, r *http.Request) error {
	s, err := g.newSource(r.URL.Query())
	if err != nil {
		return err
	}
	text, err := readBody(w, r, "application/sdp")
	if err != nil {
		return err
	}
	offer, err := whip.ParseOffer(text)
	if err != nil {
		return cmp.Or(whipFailure(err), final(codeBadOffer, "%v", err))
	}
	var leave func()
	if s.lesson, leave, err = g.join(r, sourcePlaces, s.clientConfig(offer)); err != nil {
		return err
	}
	if err := s.awaitWelcome(r.Context()); err != nil {
		leave()
		return err
	}
	room, member := s.lesson.Identity()
	session, answer := g.config.Port.Open(offer, g.mediaAddress(r))
	s.session.Store(session)
	ctx, end := context.WithCancelCause(g.running)
	s.end, s.ufrag, s.log = end, offer.ICE.Ufrag, g.config.Log.With("room", room, "member", member, "source", s.picture)
	id := rand.Text() // whoever knows it may end the session, also once the token has expired
	g.sources.Store(id, s)
	g.metrics.sources.Inc()
	s.log.Info("joined")
	g.stays.Go(func() {
		err := s.run(ctx)
		ended := cmp.Or(whipFailure(err), failureOf(err))
		g.sources.Delete(id)
		g.metrics.sources.Dec()
		g.metrics.ends.WithLabelValues(ended.Code).Inc()
		s.log.Info("left", "code", ended.Code, "message", ended.Message)
		leave()
	})
	w.Header().Set("Content-Type", "application/sdp")
	w.Header().Set("Location", whipPath+"/"+id)
	w.WriteHeader(http.StatusCreated)
	_, _ = io.WriteString(w, answer) // a source that misses it stays silent
	return nil
}

func (s *source) awaitWelcome(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, joinWithin)
	defer cancel()
	select {
	case roster := <-s.rosters:
		if !s.follow(roster) {
			return final(codeForbidden, "this member may not publish %q", s.wanted.List())
		}
		return nil
	case <-s.lesson.Done():
		return cmp.Or[error](s.lesson.Err(), errStopping)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// whipFailure is nil for an error that is not one of whip's own.
func whipFailure(err error) *failure {
	for cause, code := range map[error]string{
		whip.ErrNoSDP: codeBadRequest, whip.ErrTooFast: codeTooFast, whip.ErrBadMedia: codeBadMedia, whip.ErrSilent: codeSilent, whip.ErrClosed: errLeft.Code,
	} {
		if errors.Is(err, cause) {
			return final(code, "%v", err)
		}
	}
	return nil
}

// mediaAddress is by default where the request came in, which has the UDP port's number.
func (g *Gateway) mediaAddress(r *http.Request) netip.AddrPort {
	if g.config.PublicAddress.IsValid() {
		return g.config.PublicAddress
	}
	local := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(local.Addr().Unmap().WithZone(""), local.Port())
}

func (g *Gateway) sourceOf(r *http.Request) (*source, error) {
	if s, ok := g.sources.Load(r.PathValue("session")); ok {
		return s.(*source), nil
	}
	return nil, final(codeNoSession, "the session has ended, or is another gateway's")
}

func (g *Gateway) endSource(_ http.ResponseWriter, r *http.Request) error {
	s, err := g.sourceOf(r)
	if err == nil {
		s.end(errLeft)
	}
	return err
}

var ufragLine = regexp.MustCompile(`(?m)^a=ice-ufrag:(\S+)`)

// trickle needs no candidates: the source's checks show where it is.
func (g *Gateway) trickle(w http.ResponseWriter, r *http.Request) error {
	s, err := g.sourceOf(r)
	if err != nil {
		return err
	}
	fragment, err := readBody(w, r, "application/trickle-ice-sdpfrag")
	if err != nil {
		return err
	}
	if ufrag := ufragLine.FindStringSubmatch(fragment); ufrag != nil && ufrag[1] != s.ufrag {
		return final(codeBadOffer, "there are no ICE restarts: post a new offer")
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// linkRoute takes no API key, since none may read recordings.
	linkRoute = "POST /v1/lessons/{lesson}/link"

	defaultLinkTTL, maxLinkTTL = 24 * time.Hour, 30 * 24 * time.Hour
	askRecorderWithin          = 3 * time.Second
)

// Links is how a node gives out links to videos.
type Links struct {
	// Keys returns those of recordings.key. Each signs the links that are made with it.
	Keys func() []string
	// URL leads to any recorder that serves links. It may be empty.
	URL  string
	HTTP *http.Client
}

func (l Links) keys() []string {
	if l.Keys == nil {
		return nil
	}
	return l.Keys()
}

func (l Links) authorize(r *http.Request) error {
	if Authorize(r, l.keys()) != nil {
		return &Error{Code: CodeUnauthorized, Message: "a link needs a key of recordings.key, as `Authorization: Bearer KEY`: no API key may read recordings"}
	}
	return nil
}

type linkClaims struct {
	jwt.RegisteredClaims
	apiclient.LinkGrant
}

func (s *server) makeLink(r *http.Request) (any, error) {
	asked, err := readBody[struct {
		TTLSeconds int64      `json:"ttl_seconds"`
		Member     scopeField `json:"member"`
	}](r, maxBody)
	id, unparsed := room.ParseLessonID("lesson", r.PathValue("lesson"))
	if err := cmp.Or(unparsed, err); err != nil {
		return nil, err
	}
	grant := apiclient.LinkGrant{Lesson: id.String()}
	if asked.Member.given { // an empty one must not stand for everyone
		grant.Member = asked.Member.text
		if err := room.ValidateID("member", grant.Member); err != nil {
			return nil, err
		}
	}
	if asked.TTLSeconds < 0 || asked.TTLSeconds > int64(maxLinkTTL.Seconds()) {
		return nil, invalid("ttl_seconds", "must be from 1 to %.0f", maxLinkTTL.Seconds())
	} else if s.Links.URL == "" {
		return nil, invalid("", "this node has no `link-url`: set it to the address of the recorders' --link-listen")
	}
	if err := s.Store.Require(r.Context(), room.Lessons); err != nil {
		return nil, err
	}
	jobs, err := s.Store.JobsAfter(r.Context(), room.MaxJobNumber)
	if err != nil {
		return nil, err
	}
	grant.Erasure = jobs.Counter.Last
	expires := s.Clock.Now().Add(cmp.Or(time.Duration(asked.TTLSeconds)*time.Second, defaultLinkTTL)).Add(time.Second - 1).Truncate(time.Second).UTC()
	_, key, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, linkClaims{jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(expires)}, grant}).SignedString([]byte(strings.TrimSpace(key)))
	if err != nil {
		return nil, err
	}
	link := apiclient.Link{URL: strings.TrimSuffix(s.Links.URL, "/") + "/" + token + ".mp4", Expires: expires}
	link.State, err = s.Links.stateOf(r.Context(), link.URL)
	return link, err
}

// stateOf also has the recorder begin the video.
func (l Links) stateOf(ctx context.Context, url string) (apiclient.LinkState, error) {
	ctx, cancel := context.WithTimeout(ctx, askRecorderWithin)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
	if err != nil {
		return "", err
	}
	response, err := l.HTTP.Do(request)
	if err != nil {
		return "", store.UnavailableError(fmt.Sprintf("no recorder answers at %s: %v", l.URL, errors.Unwrap(err))) // without the link
	}
	defer response.Body.Close()
	if state := response.Header.Get(apiclient.LinkStateHeader); state != "" {
		return apiclient.LinkState(state), nil
	}
	return "", store.UnavailableError(fmt.Sprintf("%s answers %s: if that is a recorder, its log says why", l.URL, response.Status))
}

func (s *server) checkLink(r *http.Request) (any, error) {
	asked, err := readBody[apiclient.LinkCheck](r, maxBody)
	if err != nil {
		return nil, err
	}
	var keys jwt.VerificationKeySet
	for _, key := range s.Links.keys() {
		keys.Keys = append(keys.Keys, []byte(key))
	}
	var claims linkClaims
	_, err = jwt.ParseWithClaims(asked.Token, &claims, func(*jwt.Token) (any, error) { return keys, nil },
		jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Name}), jwt.WithExpirationRequired(), jwt.WithTimeFunc(s.Clock.Now))
	id, unparsed := room.ParseLessonID("lesson", claims.Lesson)
	if err != nil || unparsed != nil {
		return nil, &Error{Code: CodeForbidden, Message: "the link is false, or has expired"}
	}
	cursor, err := s.Store.CursorOf(r.Context(), room.RecordingsArchive.HolderID(asked.Place))
	erased, dropped, unread := s.lastErasure(r.Context(), id, min(cursor, claims.Erasure))
	if err := cmp.Or(err, unread); err != nil {
		return nil, err
	} else if max(erased, dropped) > claims.Erasure {
		return nil, &Error{Code: CodeForbidden, Message: "there has been an erasure since the link was made"}
	}
	record, err := s.Store.Get(r.Context(), id.Room)
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return nil, err
	}
	runs := err == nil && !record.Closed && record.Attendance.Started == id.Started
	claims.Unfinished = runs || erased > cursor || s.recordingsName().Moving || s.Cluster.Holdings().Held(id.Room, int64(id.Started))
	return claims.LinkGrant, nil
}

// lastErasure returns a lesson's last job after a number, if any, and the last of all that is no longer kept.
func (s *server) lastErasure(ctx context.Context, id room.LessonID, after room.JobNumber) (last, dropped room.JobNumber, err error) {
	for {
		work, err := s.Store.JobsAfter(ctx, after)
		voiding := work.Jobs.Voiding(room.Stamp{Room: id.Room, Lesson: id.Started})
		last = max(last, slices.DeleteFunc(voiding, func(j room.Job) bool { return j.Reports }).Last())
		if err != nil || !work.More {
			return last, work.Counter.Dropped, err
		}
		after = max(after+1, work.Jobs.Last())
	}
}

package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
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
	holder, err := s.Store.Holder(r.Context(), room.RecordingsArchive.HolderID(asked.Place))
	if err != nil && !errors.Is(err, store.ErrNoHolder) { // which has applied nothing
		return nil, err
	}
	holder.Kind = room.RecordingsArchive
	jobs, err := s.erasuresOf(r.Context(), id, min(holder.Cursor, claims.Erasure))
	if err != nil {
		return nil, err
	} else if jobs.Last() > claims.Erasure { // the recorder finds one that is no longer kept in the archive's notes
		return nil, &Error{Code: CodeForbidden, Message: "there has been an erasure since the link was made"}
	}
	awaited, err := s.awaitsFiles(r.Context(), id)
	claims.Unfinished = awaited || slices.ContainsFunc(jobs, holder.Owes) || s.recordingsName().Moving
	return claims.LinkGrant, err
}

// awaitsFiles reports whether a lesson runs, or a recorder holds a take from between its start and the next lesson's.
func (s *server) awaitsFiles(ctx context.Context, id room.LessonID) (bool, error) {
	record, err := s.Store.Get(ctx, id.Room)
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return false, err
	} else if err == nil && !record.Closed && record.Attendance.Started == id.Started {
		return true, nil
	}
	until := room.Millis(math.MaxInt64)
	if err == nil && record.Created.After(id.Started.Time()) { // it was an earlier room's
		until = room.MillisOf(record.Created)
	} else if record.Attendance.Started > id.Started {
		until = record.Attendance.Started
	}
	isHeld := func() bool {
		return s.Cluster.Holdings().HeldAny(id.Room, func(held apiclient.HeldTake) bool {
			return held.Covers(int64(id.Started)) || int64(id.Started) < held.Take && held.Take < int64(until)
		})
	}
	if !isHeld() {
		return false, nil
	}
	stays, _ := s.stays(ctx, id.Room, id.Started, id.Started, func([]room.Stay) store.Enough { return store.Since(id.Started) }) // or else it waits for later takes too
	for _, l := range room.LessonsOf(id.Room, stays) {
		if l.ID.Started > id.Started {
			until = min(until, l.ID.Started)
		}
	}
	return isHeld(), nil
}

// erasuresOf returns the jobs after a number that take some of a lesson's recording.
func (s *server) erasuresOf(ctx context.Context, id room.LessonID, after room.JobNumber) (jobs room.Jobs, _ error) {
	for {
		work, err := s.Store.JobsAfter(ctx, after)
		voiding := work.Jobs.Voiding(room.Stamp{Room: id.Room, Lesson: id.Started})
		jobs = append(jobs, slices.DeleteFunc(voiding, func(j room.Job) bool { return j.Reports })...)
		if err != nil || !work.More {
			return jobs, err
		}
		after = max(after+1, work.Jobs.Last())
	}
}

package apiclient

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// ErasureRequest names a room, or a lesson by its ID. A Member narrows either. An empty one is refused, and never stands for everyone.
type ErasureRequest struct {
	Room   *string `json:"room,omitempty"`
	Lesson *string `json:"lesson,omitempty"`
	Member *string `json:"member,omitempty"`
}

// Erasure is a job that removes recordings and reports.
type Erasure struct {
	ID     string `json:"id"`
	Room   string `json:"room"`
	Lesson string `json:"lesson,omitempty"`
	Member string `json:"member,omitempty"`
	// ReportsOnly says that EraseReport made it.
	ReportsOnly bool      `json:"reports_only,omitempty"`
	Asked       time.Time `json:"asked"`
	// FromMS and UntilMS are as in room.Job.
	FromMS  int64 `json:"from_ms,omitempty"`
	UntilMS int64 `json:"until_ms,omitempty"`
	// State is ErasurePending while it is WaitingFor anyone, and then ErasureDone.
	State      string        `json:"state"`
	WaitingFor []room.Holder `json:"waiting_for"`
}

// The states of an Erasure.
const (
	ErasurePending = "pending"
	ErasureDone    = "done"
)

// Unfinished returns nil if the erasure is done, and else says for whom it waits.
func (e Erasure) Unfinished() error {
	if e.State == ErasureDone {
		return nil
	}
	var holders []string
	for _, h := range e.WaitingFor {
		where := strings.Join(strings.Fields(h.Host+" "+h.Place), " ")
		if h.Failure != "" {
			where += ": " + h.Failure
		}
		holders = append(holders, fmt.Sprintf("%s (%s)", h.ID, where))
	}
	return &Error{Code: CodeUnavailable, Message: fmt.Sprintf("the erasure %s goes on, and waits for %s. "+
		"Start what is stopped. If a disk or an archive is wiped or gone for good, run `brightrelay holders forget ID`", e.ID, strings.Join(holders, ", "))}
}

// HolderList has every disk and archive that erasures wait for.
type HolderList struct {
	Holders []room.Holder `json:"holders"`
}

const erasuresPath = "/v1/erasures"

// Erase starts an erasure. A repeat starts another, unless Once makes it.
func (c *Client) Erase(ctx context.Context, r ErasureRequest) (Erasure, error) {
	return request[Erasure](ctx, c, http.MethodPost, erasuresPath, r)
}

// Erasure says whether one is done.
func (c *Client) Erasure(ctx context.Context, id string) (Erasure, error) {
	return request[Erasure](ctx, c, http.MethodGet, "/v1/erasures/"+url.PathEscape(id), nil)
}

// Holders lists them.
func (c *Client) Holders(ctx context.Context) (HolderList, error) {
	return request[HolderList](ctx, c, http.MethodGet, "/v1/holders", nil)
}

func holderPath(id string) string { return "/v1/holders/" + url.PathEscape(id) }

// ForgetHolder declares one wiped. Only a recorder gives an heir: its own spool, to which it has moved the other's files.
func (c *Client) ForgetHolder(ctx context.Context, id, heir string) error {
	path := holderPath(id)
	if heir != "" {
		path += "?heir=" + url.QueryEscape(heir)
	}
	return c.do(ctx, http.MethodDelete, path, nil, nil)
}

// ForgetOriginal is ForgetHolder by a spool that may be only a copy. That is refused with CodeRelayAlive if the original may have other files.
func (c *Client) ForgetOriginal(ctx context.Context, id, heir string, kind room.Copy, generation room.Millis) error {
	query := url.Values{"heir": {heir}}
	if kind != room.OwnFolder {
		query.Set("copy", string(kind))
	}
	return c.do(withGeneration(ctx, generation), http.MethodDelete, holderPath(id)+"?"+query.Encode(), nil, nil)
}

// Work registers a holder, and returns what it has yet to apply.
func (c *Client) Work(ctx context.Context, h room.Holder) (room.Work, error) {
	return request[room.Work](withGeneration(ctx, h.Generation), c, http.MethodPut, holderPath(h.ID), h.Plain())
}

// GenerationHeader has a disk's. A node of release 0.7 would refuse it in the body or the query.
const GenerationHeader = "Brightrelay-Generation"

type generationKey struct{}

func withGeneration(ctx context.Context, generation room.Millis) context.Context {
	return context.WithValue(ctx, generationKey{}, strconv.FormatInt(int64(generation), 10))
}

// SpoolMarkers are some of an archive's.
type SpoolMarkers struct {
	Markers []room.SpoolMarker `json:"markers"`
}

// RecallSpools has the cluster list the spools that it has no record of, and returns the markers of those that it has forgotten.
func (c *Client) RecallSpools(ctx context.Context, markers []room.SpoolMarker) (spent []room.SpoolMarker, _ error) {
	const atOnce = 500
	for some := range slices.Chunk(markers, atOnce) {
		answer, err := request[SpoolMarkers](ctx, c, http.MethodPost, "/v1/spools", SpoolMarkers{some})
		if err != nil && CodeOf(err) != CodeNotFound { // as from release 0.7
			return nil, err
		}
		spent = append(spent, answer.Markers...)
	}
	return spent, nil
}

// Confirm answers Work.
func (c *Client) Confirm(ctx context.Context, id string, p room.Progress) error {
	return c.do(ctx, http.MethodPatch, holderPath(id), p, nil)
}

package apiclient

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// refuser plays nodes. It returns the code of each answer, which is empty for a success.
type refuser func(*http.Request) Code

func (refuse refuser) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, code := httptest.NewRecorder(), refuse(r)
	if answer.Header().Set(TimeHeader, time.Now().Format(time.RFC3339Nano)); code == "" {
		answer.WriteHeader(http.StatusNoContent)
		return answer.Result(), nil
	}
	answer.WriteHeader(http.StatusServiceUnavailable)
	err := json.NewEncoder(answer).Encode(Error{Code: code})
	return answer.Result(), err
}

func (refuse refuser) client() *Client {
	return &Client{URL: "http://older", Others: []string{"http://newer"}, ByToken: true, HTTP: &http.Client{Transport: refuse}}
}

func TestATokenIsUnauthorizedOnlyIfEveryNodeSaysSo(t *testing.T) {
	for _, want := range []Code{"", CodeUnauthorized} {
		synctest.Test(t, func(t *testing.T) {
			c, began := refuser(func(r *http.Request) Code { return map[string]Code{"older": CodeUnauthorized, "newer": want}[r.Host] }).client(), time.Now()
			err := Once(t.Context(), time.Minute, func(ctx context.Context) error { return c.RemoveMember(ctx, "maths", "ann") })
			if CodeOf(err) != want || time.Since(began) != retryPause {
				t.Errorf("got %v after %v, want %q", err, time.Since(began), want)
			}
		})
	}
}

func TestAChangeIsNotSentAfterAPauseThatOutlastsItsPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent := 0
		c := refuser(func(r *http.Request) Code {
			if r.Method == http.MethodGet {
				return ""
			}
			sent++
			return CodeUnavailable
		}).client()
		err := Once(t.Context(), 30*time.Second, func(ctx context.Context) error {
			time.Sleep(time.Duration(sent) * time.Minute)
			return c.RemoveMember(ctx, "maths", "ann")
		})
		if sent != 1 || CodeOf(err) != CodeUnavailable {
			t.Errorf("it was sent %d times, and got %v", sent, err)
		}
	})
}

func TestAllTriesToEndALessonHaveOneName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var names []string
		c := refuser(func(r *http.Request) Code {
			if r.Method == http.MethodGet {
				return ""
			}
			name, _, _ := strings.Cut(r.Header.Get(CallHeader), " ")
			names = append(names, name)
			return map[string]Code{"older": CodeUnavailable}[r.Host]
		}).client()
		err := Once(t.Context(), time.Minute, func(ctx context.Context) error { return c.EndLesson(ctx, "maths") })
		if err != nil || len(names) != 2 || names[0] == "" || names[0] != names[1] {
			t.Errorf("the tries were named %q, and got %v", names, err)
		}
	})
}

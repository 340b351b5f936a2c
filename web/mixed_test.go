package web_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/web"
)

// others stands for a dead node, and for one whose release lacks the folder of devices.
type others struct{ asked []string }

func (o *others) RoundTrip(r *http.Request) (*http.Response, error) {
	if o.asked = append(o.asked, r.URL.Host); r.URL.Host == "dead" {
		return nil, errors.New("no answer")
	}
	w := httptest.NewRecorder()
	if strings.Contains(r.URL.Path, "/devices/") {
		http.NotFound(w, r)
	} else {
		w.Header().Set("Content-Type", "text/javascript")
		_, _ = io.WriteString(w, "earlier "+r.URL.RequestURI()+r.Header.Get("Cookie"))
	}
	return w.Result(), nil
}

// Behind a balancer, each further request may reach a node of another release.
func TestInAnUpgradeANodeServesTheFilesOfTheOtherRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources, nodes := []string{"http://dead", "http://old/prefix/"}, &others{}
		handler := web.Shared(func(context.Context) []string { return sources }, &http.Client{Transport: nodes})
		ask := func(path, header string) *httptest.ResponseRecorder {
			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil)
			r.Header.Set(header, "1")
			handler.ServeHTTP(w, r)
			return w
		}
		for _, path := range []string{"/sdk/index.js", "/sdk/gone.js", "/", "/pages/classroom.js"} {
			w := ask(path+"?a=b", "Cookie")
			isOpen := w.Header().Get("Access-Control-Allow-Origin") == "*"
			if w.Body.String() != "earlier /prefix"+path || w.Header().Get("Content-Security-Policy") == "" || isOpen != strings.HasPrefix(path, "/sdk/") {
				t.Errorf("%s gives %.50q with %v", path, w.Body, w.Header())
			}
		}
		if !slices.Equal(nodes.asked, []string{"dead", "old", "old", "old", "old"}) {
			t.Errorf("it asked %v", nodes.asked)
		}
		isOwn := func(path, header string) bool { return ask(path, header).Body.String() == get(path).Body.String() }
		for _, path := range []string{"/sdk/devices/still.js", "/metrics", "/sdk/../metrics.js", "/pages/../v1/rooms"} {
			if !isOwn(path, "Cookie") {
				t.Errorf("%s is not its own", path)
			}
		}
		if !isOwn("/sdk/index.js", "Brightrelay-Borrowed") {
			t.Error("it passes on another node's request")
		}
		sources = nil
		if time.Sleep(2 * time.Second); !isOwn("/sdk/index.js", "Cookie") {
			t.Error("after the upgrade it serves the earlier file")
		}
	})
}

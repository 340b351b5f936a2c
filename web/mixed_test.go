package web_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/web"
)

// others stands for a dead node, and for one whose release lacks the folder of devices.
type others struct {
	mu    sync.Mutex
	asked []string
	// walled has no node answer, as behind a firewall.
	walled atomic.Bool
}

func (o *others) RoundTrip(r *http.Request) (*http.Response, error) {
	if isProbe := r.URL.Path == "/"; !isProbe {
		o.mu.Lock()
		o.asked = append(o.asked, r.URL.Host)
		o.mu.Unlock()
	}
	if o.walled.Load() {
		<-r.Context().Done()
		return nil, r.Context().Err()
	} else if r.URL.Host == "dead" {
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

// upgrading returns a node's handler, and a function that ends the upgrade.
func upgrading(nodes *others, sources ...string) (_ http.Handler, finish func()) {
	var list atomic.Pointer[[]string]
	list.Store(&sources)
	return web.Shared(func(context.Context) []string { return *list.Load() }, &http.Client{Transport: nodes}), func() {
		list.Store(new([]string))
		time.Sleep(2 * time.Second)
	}
}

// Behind a balancer, each further request may reach a node of another release.
func TestInAnUpgradeANodeServesTheFilesOfTheOtherRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := &others{}
		handler, finish := upgrading(nodes, "http://dead", "http://old/prefix/")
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
		if finish(); !isOwn("/sdk/index.js", "Cookie") {
			t.Error("after the upgrade it serves the earlier file")
		}
	})
}

func TestOnlyOneRequestWaitsForNodesThatCannotBeReached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sources []string
		for i := range 40 {
			sources = append(sources, fmt.Sprint("http://old", i))
		}
		nodes := &others{}
		nodes.walled.Store(true)
		handler, finish := upgrading(nodes, sources...)
		load := func() (isOwn bool, took time.Duration) {
			w, began := httptest.NewRecorder(), time.Now()
			handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/sdk/index.js", nil))
			return w.Body.String() == get("/sdk/index.js").Body.String(), time.Since(began)
		}
		for i := range 30 {
			if isOwn, took := load(); !isOwn || took > 4*time.Second || i > 0 && took > 0 {
				t.Errorf("request %d took %v, and its own file is %v", i, took, isOwn)
			}
			time.Sleep(time.Second)
		}
		nodes.walled.Store(false)
		time.Sleep(4 * time.Second)
		if isOwn, _ := load(); isOwn {
			t.Error("it serves its own file once the others answer")
		}
		finish()
	})
}

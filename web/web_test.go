package web_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/web"
)

func get(path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	web.Handler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func TestPagesRunOnlyTheirOwnCode(t *testing.T) {
	for _, path := range []string{"/", "/operator"} {
		response := get(path)
		if response.Code != http.StatusOK || !strings.Contains(response.Body.String(), "<!doctype html>") {
			t.Errorf("%s: status %d, or not a page", path, response.Code)
		}
		if policy := response.Header().Get("Content-Security-Policy"); !strings.HasPrefix(policy, "default-src 'self';") {
			t.Errorf("%s: content policy %q", path, policy)
		}
	}
}

func TestAnyOriginMayImportTheSDK(t *testing.T) {
	header := get("/sdk/index.js").Header()
	if header.Get("Access-Control-Allow-Origin") != "*" || !strings.Contains(header.Get("Content-Type"), "javascript") {
		t.Errorf("headers: %v", header)
	}
}

func TestDirectoriesAndOtherPathsAreNotFound(t *testing.T) {
	for _, path := range []string{"/sdk/", "/sdk/devices", "/sdk/devices/", "/pages/", "/sdk/missing.js", "/web.go"} {
		if code := get(path).Code; code != http.StatusNotFound {
			t.Errorf("%s: status %d", path, code)
		}
	}
}

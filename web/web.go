// Package web embeds and serves what runs in a browser: the SDK, the classroom
// page and the operator's page.
package web

import (
	"embed"
	"net/http"
	"path"
	"strings"
)

//go:embed sdk/*.js sdk/check sdk/connections sdk/devices sdk/messages sdk/native sdk/people sdk/rendering sdk/worker/script.js pages
var files embed.FS

// contentPolicy allows only our own code. The classroom signals to every node
// of the cluster, so its WebSockets and its last word may go to any host. The SDK makes its worker from a blob.
const contentPolicy = "default-src 'self'; worker-src blob:; connect-src 'self' ws: wss: http: https:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Handler serves the classroom at /, the operator's page at /operator and the
// SDK, to any origin, under /sdk/. None of them holds data: that needs a token
// or the API key.
func Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", file("pages/classroom.html"))
	mux.Handle("GET /operator", file("pages/operator.html"))
	mux.Handle("GET /pages/{name}", http.FileServerFS(files))
	mux.HandleFunc("GET /sdk/", func(w http.ResponseWriter, r *http.Request) {
		if path.Ext(r.URL.Path) != ".js" {
			http.NotFound(w, r)
			return
		}
		http.FileServerFS(files).ServeHTTP(w, r)
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		setHeaders(w, r)
		mux.ServeHTTP(w, r)
	})
}

func setHeaders(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", contentPolicy)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	// An upgrade must not leave a browser with modules of two versions.
	w.Header().Set("Cache-Control", "no-cache")
	if strings.HasPrefix(r.URL.Path, "/sdk/") {
		w.Header().Set("Access-Control-Allow-Origin", "*")
	}
}

// MendLinks redirects a lesson's link whose # a mail program has escaped. It must come before anything that cleans paths, since the link holds URLs.
func MendLinks(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The location is relative, since a proxy may add a prefix.
		if fragment, ok := strings.CutPrefix(r.URL.EscapedPath(), "/%23"); ok {
			w.Header().Set("Location", "./"+strings.Repeat("../", strings.Count(fragment, "/"))+"#"+fragment)
			w.WriteHeader(http.StatusSeeOther)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func file(name string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, files, name) }
}

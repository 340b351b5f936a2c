package web

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"time"
)

// A page loads over a hundred modules, and a balancer may send each request to a node of another release.
// So in an upgrade all nodes serve one release's files. See journal/bugs/sdk-through-a-balancer.md.

// Digest tells this program's files from another's.
var Digest = sync.OnceValue(func() string {
	sum := sha256.New()
	_ = fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, _ error) error {
		data, _ := files.ReadFile(name) // a folder has none
		_, _ = fmt.Fprintf(sum, "%s %d %s", name, len(data), data)
		return nil
	})
	return fmt.Sprintf("%.8x", sum.Sum(nil))
})

const (
	// borrowedHeader asks a node for its own file, so that no request goes in a circle.
	borrowedHeader = "Brightrelay-Borrowed"
	// borrowFor is how long a list of sources is kept, and borrowWithin bounds the fetch of a file.
	borrowFor, borrowWithin = time.Second, 2 * time.Second
	maxBorrowedBytes        = 4 << 20
)

// Shared is Handler, with the files of other nodes for as long as sources names any. It has its own for a file that they do not give.
func Shared(sources func(context.Context) []string, client *http.Client) http.Handler {
	own, b := Handler(), &borrower{sources: sources, client: client}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && r.Header.Get(borrowedHeader) == "" && isFile(r.URL.Path) {
			if f := b.borrow(context.WithoutCancel(r.Context()), r.URL.Path); f != nil {
				setHeaders(w, r)
				w.Header().Set("Content-Type", f.kind)
				_, _ = w.Write(f.data)
				return
			}
		}
		own.ServeHTTP(w, r)
	})
}

func isFile(name string) bool {
	isModule := strings.HasPrefix(name, "/sdk/") && path.Ext(name) == ".js"
	return path.Clean(name) == name && (name == "/" || name == "/operator" || isModule || path.Dir(name) == "/pages")
}

type borrowed struct {
	kind string
	data []byte
}

type borrower struct {
	sources func(context.Context) []string
	client  *http.Client

	mu    sync.Mutex
	since time.Time
	urls  func() []string
	// silent has the URLs that no request waits for, until they answer a probe.
	silent sync.Map
}

func (b *borrower) current(ctx context.Context) []string {
	b.mu.Lock()
	if time.Since(b.since) > borrowFor {
		b.since, b.urls = time.Now(), sync.OnceValue(func() []string { return b.sources(ctx) })
	}
	urls := b.urls
	b.mu.Unlock()
	return urls()
}

// borrow tries two sources at most. If both fail, a firewall may hide them all, so the rest must answer a probe too.
func (b *borrower) borrow(ctx context.Context, name string) *borrowed {
	const mostTries = 2
	tries := 0
	for _, url := range b.current(ctx) {
		if _, isSilent := b.silent.Load(url); isSilent {
			continue
		}
		if tries++; tries <= mostTries {
			if f, err := b.fetch(ctx, url, name); err == nil {
				return f
			}
		}
		if _, isProbed := b.silent.LoadOrStore(url, true); !isProbed {
			go b.probe(ctx, url)
		}
	}
	return nil
}

func (b *borrower) probe(ctx context.Context, url string) {
	defer b.silent.Delete(url)
	for ; slices.Contains(b.current(ctx), url); time.Sleep(borrowFor) {
		if _, err := b.fetch(ctx, url, "/"); err == nil {
			return
		}
	}
}

// fetch returns nothing for a file that the node lacks.
func (b *borrower) fetch(ctx context.Context, url, name string) (*borrowed, error) {
	ctx, cancel := context.WithTimeout(ctx, borrowWithin)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.URL.Path = strings.TrimSuffix(request.URL.Path, "/") + name
	request.Header.Set(borrowedHeader, "1")
	response, err := b.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusInternalServerError {
		return nil, fmt.Errorf("%s answers %s", url, response.Status)
	} else if response.StatusCode != http.StatusOK {
		return nil, nil
	}
	data, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxBorrowedBytes))
	return &borrowed{response.Header.Get("Content-Type"), data}, err
}

package member

import (
	"net/http"
	"strings"

	"github.com/klauspost/compress/gzip"
)

// gzipStream compresses one of raft's streams.
//
// Behind a queue that media keeps full, a TCP connection carries some tens of kB a second. A takeover writes
// each room once for each of its relays, and sends copies of that, so nearly all of those bytes are repeats.
type gzipStream struct {
	http.ResponseWriter
	gzip *gzip.Writer // nil unless the stream was granted
}

// compressStreams needs nothing of the peer. Go's HTTP client asks for gzip and undoes it, in every release.
func compressStreams(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, streamPrefix) && r.Header.Get("Accept-Encoding") == "gzip" {
			w = &gzipStream{ResponseWriter: w}
		}
		next(w, r)
	}
}

func (s *gzipStream) WriteHeader(status int) {
	if status == http.StatusOK {
		s.Header().Set("Content-Encoding", "gzip")
		s.gzip, _ = gzip.NewWriterLevel(s.ResponseWriter, gzip.BestSpeed) // the level is valid
	}
	s.ResponseWriter.WriteHeader(status)
}

func (s *gzipStream) Write(data []byte) (int, error) {
	if s.gzip == nil {
		return s.ResponseWriter.Write(data)
	}
	return s.gzip.Write(data)
}

func (s *gzipStream) Flush() {
	if s.gzip != nil {
		_ = s.gzip.Flush() // the next write returns any error
	}
	s.ResponseWriter.(http.Flusher).Flush()
}

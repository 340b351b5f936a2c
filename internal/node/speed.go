package node

import (
	"crypto/rand"
	"io"
	"net/http"
	"sync"
)

// speedTestBytes is a second of a modest picture, and less than the SDK, which anybody may fetch too.
const speedTestBytes = 128 << 10

// noise cannot be compressed by a proxy.
var noise = sync.OnceValue(func() []byte {
	bytes := make([]byte, speedTestBytes)
	rand.Read(bytes)
	return bytes
})

// speedTest lets a client whose UDP is starved find out whether TCP would carry more: down with GET, and up with POST.
func speedTest(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Cache-Control", "no-store")
	if r.Method != http.MethodPost {
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(noise())
	} else if _, err := io.Copy(io.Discard, http.MaxBytesReader(w, r.Body, speedTestBytes)); err != nil {
		http.Error(w, err.Error(), http.StatusRequestEntityTooLarge)
	}
}

package fresh

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
)

// SystemRoots reads the system's authorities as they are now, which crypto/x509 does only once.
// Nil leaves it to crypto/x509: other systems than Linux are asked at each handshake. Clone the pool to change it.
func SystemRoots() *x509.CertPool {
	if runtime.GOOS != "linux" {
		return nil
	}
	files := []string{cmp.Or(os.Getenv("SSL_CERT_FILE"), "/etc/ssl/cert.pem")}
	for _, dir := range filepath.SplitList(cmp.Or(os.Getenv("SSL_CERT_DIR"), "/etc/ssl/certs:/etc/pki/tls/certs")) {
		entries, _ := os.ReadDir(dir) // each distribution has only some of these
		for _, entry := range entries {
			files = append(files, filepath.Join(dir, entry.Name()))
		}
	}
	var stamp strings.Builder
	for _, file := range files {
		if info, err := os.Stat(file); err == nil {
			fmt.Fprintln(&stamp, file, info.Size(), info.ModTime())
		}
	}
	roots.Lock()
	defer roots.Unlock()
	if roots.stamp != stamp.String() {
		roots.stamp, roots.pool = stamp.String(), readPool(files)
	}
	return roots.pool
}

// roots is the last reading, since one takes tens of milliseconds.
var roots struct {
	sync.Mutex
	stamp string
	pool  *x509.CertPool
}

func readPool(files []string) *x509.CertPool {
	pool, found := x509.NewCertPool(), false
	for _, file := range files {
		data, _ := os.ReadFile(file)
		found = pool.AppendCertsFromPEM(data) || found
	}
	if !found {
		return nil
	}
	return pool
}

// Package archivetest starts a real S3 server for a test: SeaweedFS's, which conda-forge has.
package archivetest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/brightbay/brightrelay/internal/platform/tether"
)

const (
	keyID, secret = "brightrelay-test", "not-a-real-secret"
	startWithin   = time.Minute
)

// Need skips a test if a program is not installed, except in CI.
func Need(t testing.TB, program string) {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") != "" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
}

// Server is on loopback, and the test's environment leads to it.
type Server struct {
	*minio.Client
	Process *os.Process
}

// Start returns a server with these buckets, each of which has taken a file.
func Start(t testing.TB, buckets ...string) *Server {
	t.Helper()
	Need(t, "weed")
	dir := t.TempDir()
	config := filepath.Join(dir, "s3.json")
	must(t, os.WriteFile(config, fmt.Appendf(nil,
		`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`, keyID, secret), 0o600))
	weed := exec.Command("weed", "-logtostderr", "server", "-dir="+dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=100", "-volume.minFreeSpace=0",
		"-s3", "-s3.config="+config, "-s3.port.iceberg=0", "-s3.localSocket="+filepath.Join(dir, "s"), "-filer.localSocket="+filepath.Join(dir, "f"))
	var address string
	var held []net.Listener
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		listener := listenLow(t)
		address, held = listener.Addr().String(), append(held, listener)
		weed.Args = append(weed.Args, fmt.Sprintf("-%s=%d", flag, listener.Addr().(*net.TCPAddr).Port))
	}
	for _, listener := range held {
		listener.Close()
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	must(t, err)
	defer log.Close()
	weed.Dir, weed.Stdout, weed.Stderr = dir, log, log
	must(t, tether.Start(weed))
	t.Cleanup(func() {
		_ = weed.Process.Kill()
		_ = weed.Wait()
	})
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": "http://" + address, "AWS_ACCESS_KEY_ID": keyID, "AWS_SECRET_ACCESS_KEY": secret, "AWS_SESSION_TOKEN": "", "AWS_REGION": "",
	} {
		t.Setenv(name, value)
	}
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(keyID, secret, ""), MaxRetries: 1})
	must(t, err)
	for began := time.Now(); len(buckets) > 0; time.Sleep(100 * time.Millisecond) {
		_ = client.MakeBucket(t.Context(), buckets[0], minio.MakeBucketOptions{}) // the write tells
		if _, err := client.PutObject(t.Context(), buckets[0], "ready", strings.NewReader("x"), 1, minio.PutObjectOptions{}); err == nil {
			buckets = buckets[1:]
		} else if time.Since(began) > startWithin {
			output, _ := os.ReadFile(log.Name())
			t.Fatalf("the S3 server did not start: %v\n%s", err, output)
		}
	}
	return &Server{client, weed.Process}
}

// listenLow takes a port below those that the kernel hands out. The server binds its own only
// after seconds, and any other test's connection could take an ephemeral one meanwhile.
func listenLow(t testing.TB) net.Listener {
	for tries := 1; ; tries++ {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", 10_000+rand.IntN(22_000)))
		if err == nil || tries == 100 {
			must(t, err)
			return listener
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
)

func standIn(t *testing.T, answer http.HandlerFunc) string {
	server := httptest.NewServer(answer)
	t.Cleanup(server.Close)
	for name, value := range map[string]string{endpointVariable: server.URL, "AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_SESSION_TOKEN": "", "AWS_REGION": "here"} {
		t.Setenv(name, value+"\n") // as from a secret's file
	}
	return server.URL
}

func TestAWriteThatMeetsAnotherLearnsWhoHasWon(t *testing.T) {
	var writes atomic.Int32
	standIn(t, func(w http.ResponseWriter, _ *http.Request) {
		if writes.Add(1) > 2 {
			w.WriteHeader(http.StatusPreconditionFailed)
			return
		}
		w.WriteHeader(http.StatusConflict)
		fmt.Fprint(w, "<Error><Code>ConditionalRequestConflict</Code></Error>")
	})
	if err := must(Open("s3://lessons")).Create(t.Context(), "claim", nil); !errors.Is(err, fs.ErrExist) {
		t.Error(err)
	}
}

func TestAProxysNotFoundIsNoMissingFile(t *testing.T) {
	standIn(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Query().Get("prefix") {
		case "listed":
			fmt.Fprint(w, "<ListBucketResult><Contents><Key>listed</Key></Contents></ListBucketResult>")
		case "gone":
			fmt.Fprint(w, "<ListBucketResult><Contents><Key>gone-too</Key></Contents></ListBucketResult>")
		default:
			http.NotFound(w, r)
		}
	})
	for _, name := range []string{"listed", "gone", "unknown"} {
		if _, err := must(Open("s3://lessons")).Read(t.Context(), name); err == nil || errors.Is(err, fs.ErrNotExist) != (name == "gone") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestABucketsKeyMayEndInANewlineButMustBeOneLine(t *testing.T) {
	server := standIn(t, func(http.ResponseWriter, *http.Request) {})
	if keys := must(must(bucketKeys()).GetWithContext(nil)); keys.AccessKeyID != "id" || keys.SecretAccessKey != "secret" || ServerOf("s3://lessons") != server {
		t.Errorf("it has %+v at %q", keys, ServerOf("s3://lessons"))
	}
	t.Setenv("AWS_SECRET_ACCESS_KEY", "one\ntwo")
	if a, err := Open("s3://lessons"); a != nil || !strings.Contains(fmt.Sprint(err), "AWS_SECRET_ACCESS_KEY") {
		t.Error(a, err)
	}
}

func TestAPlaceGivesBackItsLocation(t *testing.T) {
	standIn(t, nil)
	for _, location := range []string{"s3://lessons/all", "/srv/kept at http", "/srv/a"} {
		if got := LocationOf(PlaceOf(location)); got != location {
			t.Errorf("%q became %q", location, got)
		}
	}
}

func TestARepeatedRemovalLeavesALockedFileBehindItsFirstMarker(t *testing.T) {
	ctx, server := t.Context(), archivetest.Start(t, "plain")
	check(t, server.MakeBucket(ctx, "locked", minio.MakeBucketOptions{ObjectLocking: true}))
	a := must(Open("s3://locked"))
	check(t, a.Create(ctx, aRecording, []byte("x")))
	check(t, server.PutObjectLegalHold(ctx, "locked", aRecording, minio.PutObjectLegalHoldOptions{Status: new(minio.LegalHoldEnabled)}))
	markers := map[string]bool{}
	for _, name := range []string{Rooms, Rooms, aRecording} {
		if _, err := a.Remove(ctx, name); !errors.Is(err, ErrLocked) || names(a, Rooms) != nil {
			t.Fatalf("it gives %v, and shows %q", err, names(a, Rooms))
		}
		for o := range server.ListObjectsIter(ctx, "locked", minio.ListObjectsOptions{Prefix: Rooms, Recursive: true, WithVersions: true}) {
			if check(t, o.Err); o.IsDeleteMarker {
				markers[o.VersionID] = true
			}
		}
	}
	if len(markers) != 1 {
		t.Errorf("it has had %d markers", len(markers))
	}
}

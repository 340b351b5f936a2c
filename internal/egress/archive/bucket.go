package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/platform/fresh"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

const (
	// bucketTries rides out a dropped connection, and leaves an outage to the Spool or the user.
	bucketTries = 3
	// A write that meets another of the same name is tried again, after ever longer pauses.
	conflictTries, conflictPause = 6, 50 * time.Millisecond
	// removeRounds bounds the removal of a folder whose listings leave files out.
	removeRounds     = 20
	endpointVariable = "AWS_ENDPOINT_URL"
)

type bucket struct {
	client                 *minio.Client
	location, name, prefix string
}

// variable drops the space around its value, such as the newline that ends a secret's file.
func variable(name string) string { return strings.TrimSpace(os.Getenv(name)) }

// ServerOf is where this process finds a bucket. A directory has none.
func ServerOf(location string) string {
	if !isBucket(location) {
		return ""
	}
	return strings.TrimSuffix(cmp.Or(variable(endpointVariable), "https://s3.amazonaws.com"), "/")
}

// LocationOf undoes PlaceOf.
func LocationOf(place string) string {
	if at := strings.LastIndex(place, " at http"); at >= 0 && isBucket(place[:at]) {
		return place[:at]
	}
	return place
}

// bucketKeys come only from where the environment says. A file is read for each request, so that temporary keys can be renewed.
func bucketKeys() (*credentials.Credentials, error) {
	id, secret, file := variable("AWS_ACCESS_KEY_ID"), variable("AWS_SECRET_ACCESS_KEY"), variable("AWS_SHARED_CREDENTIALS_FILE")
	if id != "" && secret != "" {
		for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"} {
			if strings.ContainsFunc(variable(name), unicode.IsControl) {
				return nil, fmt.Errorf("%s must be one line of text", name)
			}
		}
		return credentials.NewStaticV4(id, secret, variable("AWS_SESSION_TOKEN")), nil
	}
	if file == "" {
		return nil, errors.New("an S3 archive needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE")
	}
	keys := credentials.NewFileAWSCredentials(file, "")
	if read, err := keys.GetWithContext(nil); err != nil || read.AccessKeyID == "" {
		return nil, fmt.Errorf("AWS_SHARED_CREDENTIALS_FILE: %w", cmp.Or(err, errors.New("its profile has no aws_access_key_id")))
	}
	return keys, nil
}

func openBucket(location string) (*bucket, error) {
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "s3" || u.Host == "" || u.User != nil || u.RawQuery != "" || u.Port() != "" {
		return nil, errors.New("an archive is a directory or s3://BUCKET/PREFIX; another server than Amazon's goes in AWS_ENDPOINT_URL")
	}
	keys, err := bucketKeys()
	if err != nil {
		return nil, err
	}
	server, err := url.Parse(ServerOf(location))
	if err != nil || server.Host == "" || strings.Trim(server.Path, "/") != "" || server.Scheme != "http" && server.Scheme != "https" {
		return nil, errors.New("AWS_ENDPOINT_URL must be like https://s3.example.com")
	}
	secure := server.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxUses
	if secure {
		transport.TLSClientConfig.RootCAs = nil // it has read SSL_CERT_FILE for good
	}
	client, err := minio.New(server.Host, &minio.Options{
		Creds: keys, Secure: secure, Region: variable("AWS_REGION"), Transport: fresh.NewTransport(transport, nil), MaxRetries: bucketTries,
	})
	return &bucket{client: client, location: location, name: u.Host, prefix: strings.TrimPrefix(strings.Trim(u.Path, "/")+"/", "/")}, err
}

func (b *bucket) failure(name string, err error) error {
	if err == nil {
		return nil
	}
	switch answer := minio.ToErrorResponse(err); {
	case answer.StatusCode == http.StatusPreconditionFailed:
		err = fs.ErrExist
	case answer.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case answer.Code == minio.AccessDenied:
		err = fmt.Errorf("%w: %w", fs.ErrPermission, err)
	}
	return fmt.Errorf("s3://%s/%s: %w", b.name, b.prefix+name, err)
}

func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	// The MD5 guards the bytes, and a bucket with Object Lock demands it.
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, SendContentMd5: true}
	options.SetMatchETagExcept("*")
	for try := 1; ; try++ {
		_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
		// Amazon answers so while another request changes the same key. Only a repeat says who has won.
		if minio.ToErrorResponse(err).Code != "ConditionalRequestConflict" || try == conflictTries || !wait.Sleep(ctx, time.Duration(try)*conflictPause) {
			return b.failure(name, err)
		}
	}
}

func (b *bucket) Read(ctx context.Context, name string) ([]byte, error) {
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if answer := minio.ToErrorResponse(err); answer.Code == minio.NoSuchKey && answer.RequestID == "" {
		err = cmp.Or(b.expectUnlisted(ctx, name), err)
	}
	if err != nil {
		return nil, b.failure(name, err)
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	return data, b.failure(name, err)
}

// expectUnlisted checks a 404 that may be a proxy's. An erasure takes a missing file for a hidden one, and removes the classmates' share with it.
func (b *bucket) expectUnlisted(ctx context.Context, name string) error {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + name, MaxKeys: 1}) {
		if object.Err != nil || object.Key == b.prefix+name {
			return fmt.Errorf("the server answers 404, but its listing does not agree (%v)", cmp.Or(object.Err, errors.New("it has the file"))) //nolint:errorlint // it must not pass for a missing file
		}
		break // the file itself would come first
	}
	return ctx.Err()
}

func (b *bucket) list(ctx context.Context, name string, options minio.ListObjectsOptions) (objects []minio.ObjectInfo, err error) {
	if options.Prefix = b.prefix + name; listsHidden(ctx) && !options.WithVersions { // in both ways, as in Remove
		var shown []minio.ObjectInfo
		var plain errgroup.Group
		plain.Go(func() (err error) {
			shown, err = b.list(context.WithValue(ctx, withHidden{}, nil), name, options)
			return err
		})
		versions, err := b.list(ctx, name, minio.ListObjectsOptions{Recursive: options.Recursive, WithVersions: true})
		failed := plain.Wait()
		objects = slices.Concat(shown, slices.DeleteFunc(versions, func(o minio.ObjectInfo) bool { return o.IsDeleteMarker }))
		slices.SortStableFunc(objects, func(a, b minio.ObjectInfo) int { return strings.Compare(a.Key, b.Key) })
		return slices.CompactFunc(objects, func(a, b minio.ObjectInfo) bool { return a.Key == b.Key }), cmp.Or(err, failed)
	}
	if first := firstListed(ctx); first != "" && !options.WithVersions {
		options.StartAfter = options.Prefix + first
	}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if object.Err != nil {
			return nil, b.failure(name, object.Err)
		}
		objects = append(objects, object)
	}
	return objects, ctx.Err()
}

func (b *bucket) Files(ctx context.Context, folder string) (files []File, err error) {
	objects, err := b.list(ctx, folder, minio.ListObjectsOptions{Recursive: true})
	for _, object := range objects {
		if !strings.HasSuffix(object.Key, "/") {
			files = append(files, File{Name: strings.TrimPrefix(object.Key, b.prefix), Size: object.Size, Made: object.LastModified})
		}
	}
	return files, err
}

func (b *bucket) Folders(ctx context.Context, folder string) (folders []string, err error) {
	objects, err := b.list(ctx, folder, minio.ListObjectsOptions{})
	for _, object := range objects {
		if name := strings.TrimPrefix(object.Key, b.prefix); strings.HasSuffix(name, "/") && name != folder {
			folders = append(folders, name)
		}
	}
	return folders, err
}

// Remove names each version, since a bucket that keeps them would otherwise only hide the file.
// A listing of versions may leave some out between its pages. So a folder is listed in both ways, until all that it had at first is gone.
func (b *bucket) Remove(ctx context.Context, name string) (removed int, err error) {
	var newest time.Time
	for round := range removeRounds {
		versions, err := b.list(ctx, name, minio.ListObjectsOptions{Recursive: true, WithVersions: true})
		if err != nil {
			return removed, err
		}
		if !strings.HasSuffix(name, "/") {
			versions = slices.DeleteFunc(versions, func(o minio.ObjectInfo) bool { return o.Key != b.prefix+name })
			return len(versions), b.removeVersions(ctx, name, versions)
		}
		files, err := b.list(ctx, name, minio.ListObjectsOptions{Recursive: true})
		left := false
		for _, o := range slices.Concat(versions, files) {
			if round == 0 && o.LastModified.After(newest) {
				newest = o.LastModified
			}
			left = left || !o.LastModified.After(newest) && (round == 0 || !strings.HasSuffix(o.Key, "/"))
		}
		if err != nil || !left {
			return removed, err
		}
		removed += len(versions)
		if err := b.removeVersions(ctx, name, versions); err != nil {
			return removed, err
		}
	}
	return removed, b.failure(name, errors.New("the server still lists files that were to be removed"))
}

// removeVersions leaves the delete markers until all other versions have gone, since a file that is refused would come back into view.
func (b *bucket) removeVersions(ctx context.Context, name string, versions []minio.ObjectInfo) error {
	var files, markers []minio.ObjectInfo
	hidden := map[string]bool{}
	for _, o := range versions {
		if o.IsDeleteMarker {
			markers, hidden[o.Key] = append(markers, o), hidden[o.Key] || o.IsLatest
		} else {
			files = append(files, o)
		}
	}
	refused, refusal, err := b.removeEach(ctx, files)
	if err == nil && refusal == nil {
		_, refusal, err = b.removeEach(ctx, markers)
	} else if err == nil && b.locksFiles(ctx) {
		err = cmp.Or(b.hide(ctx, slices.DeleteFunc(refused, func(key string) bool { return hidden[key] })), ErrLocked)
	}
	return b.failure(name, cmp.Or(err, refusal))
}

// removeEach returns the keys that the server has refused and why, apart from any other failure.
func (b *bucket) removeEach(ctx context.Context, versions []minio.ObjectInfo) (refused []string, refusal, err error) {
	if len(versions) == 0 {
		return nil, nil, nil
	}
	results, err := b.client.RemoveObjectsWithIter(ctx, b.name, slices.Values(versions), minio.RemoveObjectsOptions{})
	if err != nil {
		return nil, nil, err
	}
	for result := range results {
		// These are the codes of Amazon's and of MinIO's Object Lock.
		if code := minio.ToErrorResponse(result.Err).Code; code == minio.AccessDenied || code == "InvalidRequest" {
			refused, refusal = append(refused, result.ObjectName), result.Err
		} else {
			err = cmp.Or(err, result.Err)
		}
	}
	return refused, refusal, cmp.Or(err, ctx.Err())
}

func (b *bucket) locksFiles(ctx context.Context) bool {
	lock, _, _, _, err := b.client.GetObjectLockConfig(ctx, b.name)
	return err == nil && lock == "Enabled"
}

// hide takes keys out of the listings, and leaves their versions.
func (b *bucket) hide(ctx context.Context, keys []string) error {
	var removals errgroup.Group
	removals.SetLimit(drainers)
	for _, key := range keys {
		removals.Go(func() error { return b.client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{}) })
	}
	return removals.Wait()
}

// Withdraw hides a file whose versions cannot be removed, as under Object Lock.
func (b *bucket) Withdraw(ctx context.Context, name string) error {
	if _, err := b.Remove(ctx, name); UnlessLocked(err) == nil {
		return nil
	}
	return b.failure(name, b.hide(ctx, []string{b.prefix + name}))
}

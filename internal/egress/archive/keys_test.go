package archive

import (
	"os"
	"path/filepath"
	"testing"
)

func TestABucketsKeysFollowTheirFile(t *testing.T) {
	file := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_PROFILE", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	if _, err := bucketKeys(); err == nil {
		t.Error("a missing file was taken")
	}
	write := func(id string) {
		if err := os.WriteFile(file, []byte("[default]\r\naws_access_key_id = "+id+"\r\naws_secret_access_key = s\r\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write("first")
	keys, err := bucketKeys()
	if err != nil {
		t.Fatal(err)
	}
	write("second")
	if read, err := keys.GetWithContext(nil); read.AccessKeyID != "second" {
		t.Errorf("got %q, %v", read.AccessKeyID, err)
	}
}

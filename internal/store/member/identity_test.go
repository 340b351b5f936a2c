package member

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"

	"github.com/brightbay/brightrelay/internal/store/disk"
)

// Released programs gave two stores the same cluster ID if they had the same keys and members.
func TestDisksOfReleasesAreToldApartWithoutALabel(t *testing.T) {
	storeOn := func(release string) disk.Identity {
		archive, dir := must(zip.OpenReader("../testdata/"+release+"/disk.zip")), t.TempDir()
		defer archive.Close()
		must(0, os.CopyFS(dir, archive))
		found := must(disk.ReadStopped(dataDir(filepath.Join(dir, "store"))))
		store := found.Log.StoreOf(found.DB.Store)
		store.Cluster = 1
		return store
	}
	if one, other := storeOn("38a3309"), storeOn("bcdecc3"); one.MayPrecede(other) || one != storeOn("38a3309") {
		t.Errorf("%+v and %+v", one, other)
	}
}

package report

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestAReportInAFormerArchiveIsReadOrNamedAsMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		former, present := t.TempDir(), t.TempDir()
		use := func(location string) func(*Config) {
			must(0, os.WriteFile(filepath.Join(location, ".brightrelay-archive"), []byte(location), 0o600))
			return func(c *Config) { c.Archive, c.Location, c.Disk = must(archive.Open(location)), location, nil }
		}
		a := startInZones(t, nil, use(former), "")[0]
		a.teach(time.Minute)
		if time.Sleep(time.Minute); countParts(a.config.Archive) == 0 || len(a.latest().Members) != 1 {
			t.Fatal("the archive has no report")
		}
		a.kill()
		a.restart(t, use(present))
		report := a.latest()
		knownbug.Expect(t, "former-archives-reports-vanish", func(t testing.TB) {
			if len(report.Members) == 0 && len(report.Missing) == 0 {
				t.Error("the report says that nobody was there")
			}
		})
	})
}

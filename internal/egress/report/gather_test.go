package report

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
)

func TestAReportInAFormerArchiveIsNamedAsMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		former, present := t.TempDir(), t.TempDir()
		use := func(location string) func(*Config) {
			must(0, os.WriteFile(filepath.Join(location, ".brightrelay-archive"), []byte(location), 0o600))
			return func(c *Config) { c.Archive, c.Disk = must(archive.Open(location)), nil }
		}
		a := startInZones(t, nil, use(former), "")[0]
		a.teach(time.Minute)
		if time.Sleep(time.Minute); countParts(a.config.Archive) == 0 || len(a.latest().Members) != 1 || a.latest().Missing != nil {
			t.Fatal("the archive has no report")
		}
		a.kill()
		a.restart(t, use(present))
		if report := a.latest(); len(report.Missing) != 1 || !strings.Contains(report.Missing[0], former) {
			t.Errorf("the report is %+v", report)
		}
	})
}

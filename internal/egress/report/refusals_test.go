package report

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
)

func TestOneMembersRefusalsHideNobodyElses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		k := NewKeeper(Config{Relay: "a", Now: time.Now, Log: slog.New(slog.NewTextHandler(&log, nil))})
		refuse := func(member string) {
			k.Add(quality.Entry{Room: "maths", Person: quality.Person{ID: member}, Event: &quality.Event{Type: quality.Refused, Reason: "removed"}})
		}
		for range 10_000 {
			refuse("ann")
		}
		if refuse("bob"); !strings.Contains(log.String(), "member=bob") {
			t.Error("the other member's refusal is not logged")
		}
	})
}

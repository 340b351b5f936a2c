package room

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/track"
)

func TestARecordWithNoWordOnDocumentsGoesByTheCameraAndDoesNotGrow(t *testing.T) {
	for denied, mayShow := range map[string]bool{`["screen"]`: true, `["camera"]`: false} {
		stored := `{"id":"ann","role":"student","incarnation":"i","denied":` + denied + `,"denials":[1,2,3]}`
		var m Member
		if err := json.Unmarshal([]byte(stored), &m); err != nil {
			t.Fatal(err)
		}
		m.SetLocked(m.Locked())
		if again, _ := json.Marshal(m); m.MayPublish().Has(track.Document) != mayShow || string(again) != stored {
			t.Errorf("%s may publish %v, and is stored as %s", stored, m.MayPublish().List(), again)
		}
	}
}

func TestEverySetOfLocksIsStored(t *testing.T) {
	for locked := range track.AllSources + 1 {
		var m, read Member
		m.SetLocked(locked & track.AllSources)
		stored, _ := json.Marshal(m)
		if err := json.Unmarshal(stored, &read); err != nil || read.Locked() != locked&track.AllSources || strings.Contains(string(stored), `"document"]`) {
			t.Errorf("%v is stored as %s, and read as %v: %v", locked.List(), stored, read.Locked().List(), err)
		}
	}
}

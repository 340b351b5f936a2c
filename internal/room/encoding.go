package room

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

// Version is that of the stored form. It rises with any change that an older
// node would misread, or do harm by losing when it rewrites a record.
const Version = 1

// fields is Room without its methods, so that encoding it does not recurse.
type fields Room

type stored struct {
	Version int `json:"v"`
	fields
	Ratio      float64 `json:"ratio"`
	BurstBytes int     `json:"burst_bytes"`
	MaxAgeMS   int64   `json:"max_age_ms"`
}

// MarshalJSON gives the form kept in the store and in backups. It omits Revision.
func (r Room) MarshalJSON() ([]byte, error) {
	return json.Marshal(stored{Version, fields(r), r.Budget.Ratio, r.Budget.BurstBytes, r.Budget.MaxAge.Milliseconds()})
}

// UnmarshalJSON refuses a record of any other Version.
func (r *Room) UnmarshalJSON(data []byte) error {
	var s stored
	if err := json.Unmarshal(data, &s); err != nil {
		return err
	}
	if s.Version != Version {
		return fmt.Errorf("room record has version %d, and this program reads version %d", s.Version, Version)
	}
	*r = Room(s.fields)
	r.Budget = media.Budget{Ratio: s.Ratio, BurstBytes: s.BurstBytes, MaxAge: time.Duration(s.MaxAgeMS) * time.Millisecond}
	return nil
}

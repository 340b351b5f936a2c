package store

import (
	"math"
	"time"
)

// SetAge has all that is stored seem so old.
func (s *Store) SetAge(age time.Duration) {
	s.ages.Store(&seenAges{ages: ages{Marks: []ageMark{{Revision: math.MaxInt64, Age: age}}}})
}

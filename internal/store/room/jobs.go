package room

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/brightbay/brightrelay/internal/store/compat"
)

// Erasing is the feature of jobs. An older node or recorder applies none, so before it a job is for a whole room, and stays pending.
var Erasing = compat.Feature{Name: "the erasure of a lesson or a member", Since: 4}

// JobNumber orders jobs and files. It is never compared with a clock.
type JobNumber int64

// MaxJobNumber is far beyond any time in milliseconds, and exact in JavaScript.
const MaxJobNumber JobNumber = 1 << 50

// Job is one erasure. It is pending until every Holder that it concerns has applied it. See journal/erasures.md.
type Job struct {
	Number JobNumber `json:"number"`
	Room   string    `json:"room"`
	// Lesson, Member and Reports each narrow it, unless they are zero.
	Lesson  Millis `json:"lesson,omitempty"`
	Member  string `json:"member,omitempty"`
	Reports bool   `json:"reports,omitempty"`
	// From and Until, unless zero, place what has no name to go by. A lesson's job also takes the entries of that time which name no lesson.
	// A room's job spares the files with no Stamp that began after Until.
	From  Millis `json:"from,omitempty"`
	Until Millis `json:"until,omitempty"`
	// Asked is when it was made. Of an archive's note, it is when that was.
	Asked Millis `json:"asked,omitempty"`
	// Spread says that the running relays have learned of it. They are no holders for what they have only in memory.
	Spread bool `json:"spread,omitempty"`
}

// Stamp is what a file's name says of it.
type Stamp struct {
	Room string
	// Lesson is zero for what belongs to none.
	Lesson Millis
	// Erasure is no lower than any job of the room that its writer knew when its members were heard. Earlier releases wrote none.
	Erasure JobNumber
	Began   Millis
}

// Voids reports whether the job takes a file, or its Member's share of that.
func (j Job) Voids(file Stamp) bool {
	isLater := j.Until != 0 && file.Lesson == 0 && file.Erasure == 0 && file.Began > j.Until
	return j.Room == file.Room && j.Number > file.Erasure && (j.Lesson == 0 && !isLater || j.Lesson != 0 && j.Lesson == file.Lesson)
}

// TakesStrays reports whether a lesson's job takes entries from From to Until of a report's part that names no lesson, or an earlier one.
func (j Job) TakesStrays(file Stamp) bool {
	return j.Room == file.Room && j.Number > file.Erasure && j.Lesson != 0 && j.Until != 0 && file.Lesson < j.Lesson && file.Began <= j.Until
}

// Takes reports whether the job is for a member, or for everyone.
func (j Job) Takes(member string) bool {
	return j.Member == "" || j.Member == member || j.Member[0] == aliasMark && j.Member == alias(j.Room, member)
}

// aliasMark begins no ID.
const aliasMark = '_'

func alias(room, member string) string {
	return fmt.Sprintf("%c%.12x", aliasMark, sha256.Sum256([]byte(room+"/"+member)))
}

// Aliased returns the same job without its member's ID, for a note that stays for good.
func (j Job) Aliased() Job {
	if j.Member != "" && j.Member[0] != aliasMark {
		j.Member = alias(j.Room, j.Member)
	}
	return j
}

// Validate is for one from a backup.
func (j Job) Validate() error {
	if j.Number < 1 || j.Number > MaxJobNumber || min(j.Lesson, j.From, j.Until) < 0 {
		return &FieldError{"number", "and lesson must be those of an erasure"}
	}
	return cmp.Or(ValidateID("room", j.Room), ValidateID("member", cmp.Or(j.Member, j.Room)))
}

// Jobs is a list of them.
type Jobs []Job

// Voiding returns those that void a file.
func (all Jobs) Voiding(file Stamp) Jobs {
	return slices.DeleteFunc(slices.Clone(all), func(j Job) bool { return !j.Voids(file) })
}

// Whole reports whether any is for everyone.
func (all Jobs) Whole() bool {
	return slices.ContainsFunc(all, func(j Job) bool { return j.Member == "" })
}

// Take reports whether any is for a member, or for everyone.
func (all Jobs) Take(member string) bool {
	return slices.ContainsFunc(all, func(j Job) bool { return j.Takes(member) })
}

// Last returns the highest number, or zero.
func (all Jobs) Last() (last JobNumber) {
	for _, j := range all {
		last = max(last, j.Number)
	}
	return last
}

// JobCounter numbers the jobs.
type JobCounter struct {
	// Last is no lower than any job's number, or any file's.
	Last JobNumber `json:"last"`
	// Dropped is the last job that is no longer kept.
	Dropped JobNumber `json:"dropped,omitempty"`
	// Since is when no older program was left. The files of a lesson that began earlier may not name it.
	Since Millis `json:"since,omitempty"`
}

// Validate is for one from a backup.
func (c JobCounter) Validate() error {
	if c.Dropped < 0 || c.Last < c.Dropped || c.Last > MaxJobNumber || c.Since < 0 {
		return &FieldError{"counter", "must be as the backup had it"}
	}
	return nil
}

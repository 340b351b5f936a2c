package archivetest

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// Judge gives out tags for a model to put in its samples or frames, and judges by those bytes alone what erasures have left.
type Judge struct {
	T *testing.T
	// Costs is how much of what follows an erasure it may take.
	Costs time.Duration

	mu    sync.Mutex
	tags  []tag
	asked []askedJob
}

type tag struct {
	room, child string
	lesson      room.Millis
	at          time.Time
	isSafe      bool
}

type askedJob struct {
	room.Job
	at time.Time
}

func (j askedJob) isFor(t tag) bool {
	return j.Room == t.room && (j.Member == "" || j.Member == t.child) && (j.Lesson == 0 || j.Lesson == t.lesson)
}

var tagPattern = regexp.MustCompile(`TAG(\d+)GAT`)

// Tag returns one for a child's present moment. Once safe is called, only that child's erasure may take it.
func (j *Judge) Tag(id string, lesson room.Millis, child string) (text string, safe func()) {
	j.mu.Lock()
	defer j.mu.Unlock()
	number := len(j.tags)
	j.tags = append(j.tags, tag{id, child, lesson, time.Now(), false})
	return fmt.Sprintf("TAG%dGAT", number), func() {
		j.mu.Lock()
		defer j.mu.Unlock()
		j.tags[number].isSafe = true
	}
}

// Asked notes an erasure as it is made.
func (j *Judge) Asked(job room.Job) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.asked = append(j.asked, askedJob{job, time.Now()})
}

func tagsIn(data []byte) map[int]bool {
	numbers := map[int]bool{}
	for _, found := range tagPattern.FindAllSubmatch(data, -1) {
		number, _ := strconv.Atoi(string(found[1]))
		numbers[number] = true
	}
	return numbers
}

// Gone fails the test if a place has anything from before some erasures that are done.
func (j *Judge) Gone(done room.Jobs, place string, data []byte) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for number := range tagsIn(data) {
		for _, job := range j.asked {
			if t := j.tags[number]; job.isFor(t) && t.at.Before(job.at) && slices.Contains(done, job.Job) {
				j.T.Fatalf("%+v is done, and %s has %s of %s from %v before it", job.Job, place, t.child, t.room, job.at.Sub(t.at))
			}
		}
	}
}

// Kept fails the test unless the data has every safe tag that nobody has erased, and counts those.
func (j *Judge) Kept(data []byte) (kept int) {
	j.mu.Lock()
	defer j.mu.Unlock()
	found := tagsIn(data)
	for number, t := range j.tags {
		if !t.isSafe || slices.ContainsFunc(j.asked, func(job askedJob) bool { return job.isFor(t) && t.at.Before(job.at.Add(j.Costs)) }) {
			continue
		} else if kept++; !found[number] {
			j.T.Fatalf("%s of %s is lost from %d, in the lesson %d", t.child, t.room, t.at.UnixMilli(), t.lesson)
		}
	}
	return kept
}

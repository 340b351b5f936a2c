package bench

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/lab/timed"
)

const coldBug = "cold-resume-is-late"

// expectLateColdResumes hands a run's violations of the promise to resume to the open bug, if each is a resume that came late.
// One that never came, or began wrongly, leaves them all to fail the test.
func expectLateColdResumes(t *testing.T, result *Result) {
	const longest = 8 * time.Second // under the wait of someone who never resumes
	late := lateResumes(result, longest)
	if resume := &result.Report.Promises.Resume; late > 0 && late == resume.Violations {
		t.Run("in time", func(t *testing.T) {
			knownbug.Expect(t, coldBug, func(t testing.TB) { t.Error(resume.Examples) })
		})
		resume.Examples = nil
	}
}

// expectSmallLinksToBeFull hands a run's late frames to the open bug, and with them one viewer whose picture was never on time again.
// More than one such viewer fails the test.
func expectSmallLinksToBeFull(t *testing.T, result *Result) {
	r := result.Report
	if r.Total.LateFrames < 0.25 {
		return
	}
	t.Run("on small links", func(t *testing.T) {
		knownbug.Expect(t, "no-standby-fills-a-small-link", func(t testing.TB) {
			t.Errorf("%.0f%% of the frames were late: %q", 100*r.Total.LateFrames, r.Promises.Resume.Examples)
		})
	})
	if r.Promises.Resume.Violations == 1 {
		r.Promises.Resume.Examples = nil
	}
}

func TestClientsWithNoStandbysResumeInTimeOnLossyLinks(t *testing.T) {
	timed.Test(t)
	result := play(t, parse(t, thinMedia+`
name: cold
relays: 3
warmup: 3s
duration: 7s
rooms: [{name: pairs, count: 9, people: [{count: 2, link: mobile15}]}]
events: [{at: 200ms, kill: busiest}]
`), Options{Cold: true})
	wantCleanResumes(t, result)
	if median := result.Report.Total.ResumeP50MS; median > 5000 {
		timed.Missed(t, "the median resume took %v ms, which is over the open bug's ceiling", median)
	}
	knownbug.Tolerate(t, coldBug, func(t testing.TB) {
		if resume := result.Report.Promises.Resume; resume.Violations > 0 || resume.Checked == 0 {
			t.Errorf("%+v", resume)
		}
	})
}

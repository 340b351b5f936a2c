package endpoint

import "time"

// encoderDelay is how long a video's encoder says that it takes, as Chromium does of five frames a second.
// Nothing else tells a slow encoder from a camera that is stamped early.
type encoderDelay struct {
	least  least         // over the periods of a captureClock's transit, so it rises no later than that
	latest time.Duration // the last that was told
	timed  bool          // some packet has had the element
}

// add takes each packet's, which is zero for most.
func (d *encoderDelay) add(now, took time.Duration) {
	if took == 0 || took >= plausibleLag {
		took = plausibleLag
	} else {
		d.latest = took
	}
	d.least.add(now, took, arrivalMemory)
}

// allowed is how much longer than sound the quickest frame may have taken to be sent.
func (d *encoderDelay) allowed() time.Duration {
	if took := d.least.value(); took < plausibleLag {
		return max(took, encodingLag)
	}
	return encodingLag
}

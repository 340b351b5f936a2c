package record

import "time"

// ShortOutage is well under the 15 s that messages are promised to outlast.
const ShortOutage = 10 * time.Second

// Correspondent is what one device sent and received of its lesson's messages.
type Correspondent struct {
	Person
	// Posts are in the order of sending.
	Posts []Post
	// Letters are those that reached its application, in that order.
	Letters []Letter
	// Reached are the times in which a relay's values came at most a ShortOutage apart, so that it certainly counted as staying.
	Reached []Span
	// Epochs has when the first value of each came.
	Epochs map[uint64]Time
}

// Post is a message to the whole room. Its Code is empty if all were said to have it, and "pending" if it had no outcome.
type Post struct {
	// Span runs from its sending to its outcome.
	Span
	Code   string
	Missed []string
}

// Letter is a message as it arrived. From is the relay's word, and the rest is from its data.
type Letter struct {
	At     Time
	From   string
	Sender Person
	// Number is its place among the sender's Posts.
	Number int
}

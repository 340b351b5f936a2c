package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Lesson is one room of a scenario.
type Lesson struct {
	Rooms *Rooms
	Index int    // among all of the scenario's lessons
	Name  string // such as "pairs-17"
	// JoinAt is when its people join: from the start of the measured time if
	// Rooms.Late, and otherwise from the start of the run.
	JoinAt time.Duration
	People []Person
}

// Person is one participant of a scenario.
type Person struct {
	Seat
	Index   int // among all of the scenario's people
	Tutor   bool
	After   time.Duration // its lesson's JoinAt
	Nominal Nominal
}

// Nominal is the media on a link at the join, with all headers.
type Nominal struct {
	SubscribedBps, PublishedBps float64
	OnePersonBps                float64 // with camera and microphone on
}

// Add counts in one more person on a shared link.
func (n *Nominal) Add(other Nominal) {
	n.SubscribedBps += other.SubscribedBps
	n.PublishedBps += other.PublishedBps
	n.OnePersonBps = max(n.OnePersonBps, other.OnePersonBps)
}

// Down is what a multiple refers to downstream.
func (n Nominal) Down() float64 { return max(n.SubscribedBps, n.OnePersonBps) }

// Up is what a multiple refers to upstream.
func (n Nominal) Up() float64 { return max(n.PublishedBps, n.OnePersonBps) }

// Lessons lists every room and person, in the file's order.
func (s *Scenario) Lessons() []Lesson {
	var lessons []Lesson
	people := 0
	for i := range s.Rooms {
		rooms := &s.Rooms[i]
		var everyone float64
		for _, seat := range rooms.Seats {
			everyone += rooms.Media.wireBpsOf(seat)
		}
		for n := range rooms.Count {
			lesson := Lesson{
				Rooms: rooms, Index: len(lessons), Name: fmt.Sprintf("%s-%d", rooms.Name, n),
				JoinAt: rooms.Start + time.Duration(float64(rooms.JoinOver)*float64(n)/float64(rooms.Count)),
			}
			for j, seat := range rooms.Seats {
				own := rooms.Media.wireBpsOf(seat)
				lesson.People = append(lesson.People, Person{
					Seat: seat, Index: people, Tutor: j == 0, After: rooms.ArriveOver * time.Duration(j) / time.Duration(len(rooms.Seats)-1),
					Nominal: Nominal{SubscribedBps: everyone - own, PublishedBps: own, OnePersonBps: rooms.Media.WireBps()},
				})
				people++
			}
			lessons = append(lessons, lesson)
		}
	}
	return lessons
}

// Chosen lists the Person.Index of those whom an event with a Share hits: that share of
// the people in its rooms, or for MuteStudents of the students, and at least one.
// The choice follows from the seed.
func (s *Scenario) Chosen(e Event) []int {
	var people []int
	for _, lesson := range s.Lessons() {
		if lesson.Rooms.Name == e.Target {
			for _, person := range lesson.People {
				if !person.Tutor || e.Kind != MuteStudents {
					people = append(people, person.Index)
				}
			}
		}
	}
	random := rand.New(rand.NewPCG(s.Seed, uint64(e.Index)))
	random.Shuffle(len(people), func(i, j int) { people[i], people[j] = people[j], people[i] })
	count := max(1, int(math.Round(e.Share*float64(len(people)))))
	return slices.Sorted(slices.Values(people[:min(count, len(people))]))
}

// VideoStreams is how many videos the lesson's relay forwards once everyone has joined.
func (l Lesson) VideoStreams() (streams int) {
	for _, p := range l.People {
		if !p.CameraOff {
			streams += len(l.People) - 1
		}
		if p.Screen != "" {
			streams += len(l.People) - 1
		}
	}
	return streams
}

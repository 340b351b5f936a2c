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
	Index int // among all of the scenario's people
	Tutor bool
	// The nominal rates on this person's link, which multiples refer to.
	SubscribedBps, PublishedBps float64
}

// Lessons lists every room and person, in the file's order.
func (s *Scenario) Lessons() []Lesson {
	var lessons []Lesson
	people := 0
	for i := range s.Rooms {
		rooms := &s.Rooms[i]
		published := rooms.Media.WireBps()
		for n := range rooms.Count {
			lesson := Lesson{
				Rooms: rooms, Index: len(lessons), Name: fmt.Sprintf("%s-%d", rooms.Name, n),
				JoinAt: rooms.Start + time.Duration(float64(rooms.JoinOver)*float64(n)/float64(rooms.Count)),
			}
			for j, seat := range rooms.Seats {
				lesson.People = append(lesson.People, Person{
					Seat: seat, Index: people, Tutor: j == 0,
					SubscribedBps: published * float64(len(rooms.Seats)-1), PublishedBps: published,
				})
				people++
			}
			lessons = append(lessons, lesson)
		}
	}
	return lessons
}

// Chosen lists the Person.Index of those whom a Rebind, RemoveMember or
// SecondConnection hits: its share of the people in its rooms, and at least one.
// The choice follows from the seed.
func (s *Scenario) Chosen(e Event) []int {
	var people []int
	for _, lesson := range s.Lessons() {
		if lesson.Rooms.Name == e.Target {
			for _, person := range lesson.People {
				people = append(people, person.Index)
			}
		}
	}
	random := rand.New(rand.NewPCG(s.Seed, uint64(e.Index)))
	random.Shuffle(len(people), func(i, j int) { people[i], people[j] = people[j], people[i] })
	count := max(1, int(math.Round(e.Share*float64(len(people)))))
	return slices.Sorted(slices.Values(people[:min(count, len(people))]))
}

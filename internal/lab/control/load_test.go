package control

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/store/room"
)

var (
	rooms = flag.Int("rooms", 30_000, "rooms in a benchmark")
	first = flag.Int("first-room", 0, "the number of the first room, for one of several generators")
	rate  = flag.Int("rate", 2000, "changes a second in a benchmark")
)

// timings collects how long things took, and how many failed.
type timings struct {
	mu       sync.Mutex
	took     []time.Duration
	failures int
	example  error
}

func (s *timings) add(took time.Duration, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.took = append(s.took, took); err != nil {
		s.failures, s.example = s.failures+1, err
	}
}

// at returns a quantile, once nothing is added any more.
func (s *timings) at(share float64) time.Duration {
	if slices.Sort(s.took); len(s.took) == 0 {
		return 0
	}
	return s.took[int(share*float64(len(s.took)-1))].Round(100 * time.Microsecond)
}

// print goes past the benchmark's log, which keeps only ten lines.
func (s *timings) print(b *testing.B, what string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.took) == 0 {
		b.Errorf("%s: never done", what)
		return
	}
	fmt.Printf("%-34s %7d times  p50 %-9v p99 %-9v max %v\n", what, len(s.took), s.at(0.5), s.at(0.99), s.at(1))
	if s.failures > 0 {
		b.Errorf("%s: %d failed, such as: %v", what, s.failures, s.example)
	}
}

// paced starts n calls evenly over a span, whether or not earlier ones have ended, and waits for all.
func paced(n int, span time.Duration, call func(i int, due time.Time)) {
	var calls sync.WaitGroup
	for i, began := 0, time.Now(); i < n; i++ {
		due := began.Add(span / time.Duration(n) * time.Duration(i))
		time.Sleep(time.Until(due))
		calls.Go(func() { call(i, due) })
	}
	calls.Wait()
}

// atRate times each call from when it was due. So a stall counts against every call that it delays.
func atRate(b *testing.B, what string, n int, call func(i int) error) {
	var all timings
	const periodSeconds = 20
	periods := make([]timings, (n-1) / *rate / periodSeconds + 1)
	paced(n, time.Duration(n)*time.Second/time.Duration(*rate), func(i int, due time.Time) {
		err := call(i)
		all.add(time.Since(due), err)
		periods[i / *rate / periodSeconds].add(time.Since(due), nil)
	})
	for i := range periods {
		if testing.Verbose() {
			periods[i].print(b, fmt.Sprintf("  from %d s", i*periodSeconds))
		}
	}
	all.print(b, what)
}

// repeat times a call several times in a row.
func repeat(b *testing.B, what string, n int, call func(i int) error) {
	var all timings
	for i := range n {
		began := time.Now()
		err := call(i)
		all.add(time.Since(began), err)
	}
	all.print(b, what)
}

// class gives nine rooms in ten two members, and the tenth seven: 2.5 on average, as at peak.
func class(i int) []api.Member {
	i += *first
	members := []api.Member{{ID: "tutor-4f6c1d2e", Name: "Tutor's full name", Role: room.Tutor}}
	for seat := range 1 + 5*(i%10/9) {
		members = append(members, api.Member{ID: fmt.Sprintf("pupil-%08x", 8*i+seat), Name: "Pupil's full name", Role: room.Student})
	}
	return members
}

func lessonID(i int) string { return fmt.Sprintf("lesson-%08x", uint32(*first+i)*2654435761) }

// BenchmarkAPI makes, changes, lists and saves rooms through the nodes in turn.
func BenchmarkAPI(b *testing.B) {
	target, ctx := startTarget(b, *size, "--capacity", "1000000"), b.Context()
	node := target.node
	createRooms(b, target)
	atRate(b, "change a budget or remove a member", min(*rooms, 30**rate), func(i int) (err error) {
		id := lessonID(*rooms - 1 - i)
		if i%2 == 0 {
			return node(i).RemoveMember(ctx, id, class(i)[0].ID)
		}
		_, err = node(i).SetBudget(ctx, id, api.BudgetChange{Ratio: new(0.4)})
		return err
	})
	if *first > 0 { // another generator does the rest
		return
	}
	lesson, err := startCall(ctx, target, "running-lesson")
	defer lesson.end()
	must(b, err)
	repeat(b, "change a running lesson's budget", 500, func(i int) error {
		_, err := node(i).SetBudget(ctx, lesson.id, api.BudgetChange{BurstBytes: &i})
		return err
	})
	repeat(b, "list all rooms", 3, func(i int) error {
		return readPages(*rooms, func(after string) (int, string, error) {
			page, err := node(i).Rooms(ctx, after, api.MaxPageSize)
			return len(page.Rooms), page.Next, err
		})
	})
	repeat(b, "back up all rooms", 3, func(i int) error {
		return readPages(*rooms, func(after string) (int, string, error) {
			page, err := node(i).Backup(ctx, after)
			return len(page.Rooms), page.Next, err
		})
	})
	repeat(b, "list the relays", 5, func(i int) error {
		_, err := node(i).Relays(ctx)
		return err
	})
	repeat(b, "scrape the metrics", 20, func(i int) error {
		_, err := scrape(ctx, node(i))
		return err
	})
}

func createRooms(b *testing.B, target *target) {
	atRate(b, "create a room", *rooms, func(i int) error {
		_, err := target.node(i).PutRoom(b.Context(), lessonID(i), api.RoomChange{Members: class(i)})
		return err
	})
}

// BenchmarkFill restores the rooms that BenchmarkAPI would make, which is several times as quick.
func BenchmarkFill(b *testing.B) {
	target := startTarget(b, *size)
	const pageSize = api.MaxRestoreRooms
	repeat(b, "restore a page of rooms", (*rooms+pageSize-1)/pageSize, func(page int) error {
		var saved []room.Room
		for i := page * pageSize; i < min((page+1)*pageSize, *rooms); i++ {
			r := room.New(lessonID(i), time.Now())
			for _, m := range class(i) {
				must(b, r.SetMember(m.ID, m.Name, m.Role))
			}
			saved = append(saved, r)
		}
		_, err := target.node(page).Restore(b.Context(), api.BackupPage{Rooms: saved, EarlierNodesStopped: true})
		return err
	})
}

func readPages(want int, read func(after string) (rooms int, next string, err error)) error {
	total := 0
	for after, more := "", true; more; more = after != "" {
		n, next, err := read(after)
		if err != nil {
			return err
		}
		total, after = total+n, next
	}
	if total < want {
		return fmt.Errorf("got %d rooms of %d", total, want)
	}
	return nil
}

func scrape(ctx context.Context, node *api.Client) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+"/metrics", nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+node.Key)
	response, err := node.HTTP.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, text)
	}
	return string(text), err
}

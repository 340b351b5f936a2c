package recording

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/recorders"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

// world runs real Services in virtual time, with stand-ins for two relays, the archive, and Ann's media in the room "maths".
type world struct {
	t        *testing.T
	archive  *memory
	claims   recorders.Claims
	relays   map[string]*recorders.Holdings
	keep     time.Duration
	sessions atomic.Int32
	registry archivetest.Registry
	// classmate has Ben send what Ann does. If he did at a session's start, he stays on its roster.
	classmate atomic.Bool
	// lingers keeps him on the roster of later sessions too.
	lingers atomic.Bool
	// noReads makes the recorders' keys good for all but reading a file.
	noReads bool
	// onEvent, unless nil, is called with mu held.
	onEvent func(apiclient.RecordingReady)

	mu        sync.Mutex
	key       string // that the relays take
	keyOnDisk string
	deadRelay string
	named     room.ArchiveName // for recordings
	behind    time.Duration    // the cluster's clock, of the recorders'
	noTakes   bool             // as before cluster version 3
	oldNodes  bool             // of release 0.7, which know no generation and refuse an unknown query
	running   int64
	started   int64 // unless zero, all takes are of this one lesson
	ended     map[int64]int64
	captured  map[int64][]int64 // by take, the frames that a recorder has had time to store
	events    map[apiclient.RecordingReady]bool
}

func newWorld(t *testing.T) *world {
	return &world{
		t: t, archive: &memory{files: map[string][]byte{}}, relays: map[string]*recorders.Holdings{"a": {}, "b": {}}, key: "first", keyOnDisk: "first",
		ended: map[int64]int64{}, captured: map[int64][]int64{}, events: map[apiclient.RecordingReady]bool{},
	}
}

func (w *world) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

// record ends the running take, and may begin another.
func (w *world) record(on bool) (take int64) {
	w.locked(func() {
		now := time.Now().UnixMilli()
		if w.ended[w.running] = now; on {
			take = now
		}
		w.running = take
	})
	return take
}

func (w *world) announced() (events []apiclient.RecordingReady) {
	w.locked(func() { events = slices.Collect(maps.Keys(w.events)) })
	return events
}

// answer is called with mu held.
func (w *world) answer(r *http.Request) any {
	holdings, read := w.relays[r.URL.Host], func(into any) { must(0, json.NewDecoder(r.Body).Decode(into)) }
	isOver := func(take int64) bool { return w.running == 0 || take != 0 && take != w.running }
	holder, isHolder := strings.CutPrefix(r.URL.Path, "/v1/holders/")
	if isHolder {
		return w.answerHolder(r, holder, read)
	}
	switch route := r.Method + " " + r.URL.Path; route {
	case "GET /v1/time":
		return nil
	case "GET /v1/holders":
		return apiclient.HolderList{Holders: w.registry.Holders()}
	case "POST /v1/spools":
		var asked apiclient.SpoolMarkers
		read(&asked)
		spent, err := w.registry.RecallSpools(r.Context(), asked.Markers)
		if err != nil {
			return &apiclient.Error{Code: apiclient.CodeUnavailable}
		}
		return apiclient.SpoolMarkers{Markers: spent}
	case "POST /v1/archive":
		var offer room.ArchiveName
		if read(&offer); w.named.ID == "" && offer.ID != "" {
			w.named = offer
		}
		return room.ArchiveAnswer{Name: w.named}
	case "POST /v1/recordings":
		var asked apiclient.ClaimRequest
		read(&asked)
		claims, take := apiclient.Claims{Relays: []string{"http://a", "http://b"}, ArchiveID: w.named.ID, Time: time.Now().Add(-w.behind)}, w.running
		counter, _ := w.registry.RaiseCounter(r.Context(), room.JobCounter{Last: 1})
		if claims.Erasure = counter.Last; w.noTakes {
			take = 0
		}
		lesson := recorders.Lesson{Room: "maths", Take: take, LacksRecorder: w.sessions.Load() == 0}
		if w.running != 0 && r.URL.Host == "b" && w.claims.Claim(r.URL.Query().Get("recorder"), asked.Limit, []recorders.Lesson{lesson}) != nil {
			claims.Lessons = []apiclient.Claim{{Room: "maths", Take: take, Lesson: w.started, Token: strconv.FormatInt(w.running, 10)}}
		}
		return claims
	case "GET /v1/takes/kept", "GET /v1/takes/gone": // of version 0.6
		return apiclient.TakeState{}
	case "GET /v1/takes/maths":
		take := must(strconv.ParseInt(r.URL.Query().Get("take"), 10, 64))
		var after int64
		for earlier, ended := range w.ended {
			if 0 < earlier && earlier < take {
				after = max(after, ended)
			}
		}
		return apiclient.TakeState{Over: isOver(take), Ended: w.ended[take] * min(take, 1), After: after, Held: !holdings.Complete() || holdings.Held("maths", take)}
	case "POST /v1/takes/maths":
		var ready apiclient.RecordingReady
		if read(&ready); w.onEvent != nil {
			w.onEvent(ready)
		}
		w.events[ready] = true
		return apiclient.Announcement{Announced: true}
	default:
		var report apiclient.Holdings
		read(&report)
		holdings.Report(strings.TrimPrefix(route, "PUT /v1/recorders/"), report)
		return nil
	}
}

func (w *world) answerHolder(r *http.Request, id string, read func(any)) (answer any) {
	var err error
	generation, _ := strconv.ParseInt(r.Header.Get(apiclient.GenerationHeader), 10, 64)
	if w.oldNodes {
		query := r.URL.Query()
		if delete(query, "heir"); len(query) > 0 {
			return &apiclient.Error{Code: apiclient.CodeInvalid}
		}
		generation = 0
	}
	switch r.Method {
	case http.MethodPut:
		var h room.Holder
		read(&h)
		h.Generation = room.Millis(generation)
		answer, err = w.registry.Work(r.Context(), h)
	case http.MethodPatch:
		var p room.Progress
		read(&p)
		err = w.registry.Confirm(r.Context(), id, p)
	default:
		err = w.registry.ForgetDisk(r.Context(), id, r.URL.Query().Get("heir"), room.Millis(generation))
	}
	if errors.Is(err, room.ErrClone) {
		return &apiclient.Error{Code: apiclient.CodeRelayAlive}
	} else if err != nil {
		return &apiclient.Error{Code: apiclient.CodeUnavailable}
	}
	return answer
}

// The states of a recorder's way to the archive.
const (
	sound = iota
	slow
	down
	hung // its writes land once it is mended
	killed
)

// machine is one recorder's process.
type machine struct {
	*memory
	world  *world
	spools string
	way    atomic.Int32
	cancel context.CancelFunc
	done   sync.WaitGroup
	err    error // may be read once it is done
}

func (w *world) start(spools string, way int32) *machine {
	m := &machine{memory: w.archive, world: w, spools: spools}
	m.way.Store(way)
	read := func() (c Credentials, _ error) {
		w.locked(func() { c.API = &apiclient.Client{URL: "http://a", Key: w.keyOnDisk, HTTP: &http.Client{Transport: m}} })
		return c, nil
	}
	s := &Service{Credentials: must(read()), Reread: read, Location: "/archive", Archive: m, MaxLessons: 5, Keep: w.keep, Log: slog.New(slog.DiscardHandler)}
	must(s.Open(spools, 1<<30))
	s.record = m.record
	var ctx context.Context
	ctx, m.cancel = context.WithCancel(w.t.Context())
	m.done.Go(func() { m.err = s.Run(ctx) })
	w.t.Cleanup(m.kill)
	return m
}

func (m *machine) kill() {
	m.way.Store(killed)
	m.cancel()
	m.done.Wait()
	time.Sleep(time.Second) // for the writes that it has abandoned
}

func (m *machine) stop() {
	m.cancel()
	time.Sleep(5 * time.Second)
	m.kill()
}

func (m *machine) RoundTrip(r *http.Request) (*http.Response, error) {
	w, response := m.world, httptest.NewRecorder()
	w.mu.Lock()
	defer w.mu.Unlock()
	if m.way.Load() == killed || r.URL.Host == w.deadRelay {
		return nil, errors.New("no answer")
	}
	response.Header().Set(apiclient.TimeHeader, time.Now().Format(time.RFC3339Nano))
	var answer any = apiclient.Error{Code: apiclient.CodeUnauthorized}
	if r.Header.Get("Authorization") != "Bearer "+w.key {
		response.WriteHeader(http.StatusUnauthorized)
	} else if answer = w.answer(r); answer == nil {
		response.WriteHeader(http.StatusNoContent)
		return response.Result(), nil
	} else if _, failed := answer.(error); failed {
		response.WriteHeader(http.StatusServiceUnavailable)
	}
	err := json.NewEncoder(response).Encode(answer)
	return response.Result(), err
}

// record stands in for Record. Like a browser, Ann sends a keyframe only when asked.
func (m *machine) record(ctx context.Context, config Config) (Stats, error) {
	w, r, take := m.world, newRecorder(config), must(strconv.ParseInt(config.Token, 10, 64))
	asked, running := true, true
	var unflushed []int64
	commit := func() {
		w.locked(func() { w.captured[take], unflushed = append(w.captured[take], unflushed...), nil })
	}
	r.session.askForKeyframe = func(trackID) { asked = true }
	people := []person{ann}
	if w.classmate.Load() || w.lingers.Load() {
		people = append(people, person{Member: "ben.ray", Name: "BEN.RAY", Sending: ann.Sending})
		if !w.classmate.Load() {
			people[1].Unheard = time.Now().UnixMilli()
		}
	}
	r.locked(func(now time.Time) {
		r.session.note(now, func(s *state) { s.Connected, s.People = true, people })
	})
	config.Told(client.Person{})
	w.sessions.Add(1)
	for follows := false; running && wait.Sleep(ctx, 400*time.Millisecond); follows = true {
		r.locked(func(now time.Time) {
			picture := map[bool][]byte{true: keyframe, false: delta}[asked]
			for _, p := range people {
				if p.Member == "ann" || w.classmate.Load() {
					r.session.add(&client.Frame{Member: p.Member, Stream: client.Stream{Track: track.Microphone}, Codec: track.Opus, Data: silences[0], Keyframe: true, Follows: follows, Captured: now})
					r.session.add(&client.Frame{Member: p.Member, Stream: client.Stream{Track: track.Camera}, Codec: track.VP8, Data: picture, Keyframe: asked, Follows: follows, Captured: now})
				}
			}
			asked, unflushed = false, append(unflushed, now.UnixMilli())
			if r.flushIfDue(now); r.flushed.Equal(now) {
				commit()
			}
		})
		w.locked(func() { running = w.running == take })
	}
	if w.sessions.Add(-1); m.way.Load() != killed {
		r.locked(r.session.end)
		commit()
	}
	r.finish()
	return r.stats, nil
}

func (m *machine) reach() error {
	if way := m.way.Load(); way == down || way == killed {
		return errors.New("the archive is down")
	}
	return nil
}

func (m *machine) Create(ctx context.Context, name string, data []byte) error {
	for waits := m.way.Load() == slow; waits || m.way.Load() == hung; waits = false {
		time.Sleep(700 * time.Millisecond)
	}
	if err := m.reach(); err != nil {
		return err
	}
	return m.memory.Create(ctx, name, data)
}

func (m *machine) Read(ctx context.Context, name string) ([]byte, error) {
	if m.world.noReads {
		return nil, fs.ErrPermission
	}
	return m.memory.Read(ctx, name)
}

func (m *machine) Files(ctx context.Context, folder string) ([]archive.File, error) {
	if err := m.reach(); err != nil {
		return nil, err
	}
	return m.memory.Files(ctx, folder)
}

func (m *machine) Remove(ctx context.Context, name string) (int, error) {
	if err := m.reach(); err != nil {
		return 0, err
	} else if strings.HasPrefix(name, unannounced) {
		return 0, fs.ErrPermission // as under Object Lock
	}
	return m.memory.Remove(ctx, name)
}

// memory is an archive.
type memory struct {
	mu    sync.Mutex
	files map[string][]byte
	// wiped is when recordings were last removed, in Unix milliseconds.
	wiped atomic.Int64
}

func (m *memory) Create(_ context.Context, name string, data []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, exists := m.files[name]; exists {
		return fs.ErrExist
	}
	m.files[name] = data
	return nil
}

func (m *memory) Read(_ context.Context, name string) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if data, exists := m.files[name]; exists {
		return data, nil
	}
	return nil, fs.ErrNotExist
}

func (m *memory) Files(_ context.Context, folder string) (files []archive.File, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, data := range m.files {
		if strings.HasPrefix(name, folder) {
			files = append(files, archive.File{Name: name, Size: int64(len(data))})
		}
	}
	slices.SortFunc(files, func(a, b archive.File) int { return strings.Compare(a.Name, b.Name) })
	return files, nil
}

func (m *memory) Folders(ctx context.Context, folder string) (folders []string, _ error) {
	for _, file := range must(m.Files(ctx, folder)) {
		if inner, _, isFolder := strings.Cut(strings.TrimPrefix(file.Name, folder), "/"); isFolder {
			folders = append(folders, folder+inner+"/")
		}
	}
	return slices.Compact(folders), nil
}

func (m *memory) Remove(_ context.Context, name string) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	before := len(m.files)
	maps.DeleteFunc(m.files, func(other string, _ []byte) bool { return strings.HasPrefix(other, name) })
	if len(m.files) < before && strings.HasPrefix(name, archive.Rooms) {
		m.wiped.Store(time.Now().UnixMilli())
	}
	return before - len(m.files), nil
}

func (m *memory) Withdraw(ctx context.Context, name string) error {
	_, err := m.Remove(ctx, name)
	return err
}

package scenario

import (
	"errors"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/brightbay/brightrelay/internal/media"
)

const example = `name: example
seed: 7
duration: 45s
relays: 3
budget: {ratio: 0.3, max_age: 300ms}
media:
  video: 1.5Mbps   # payload
  first_seq: 65000
links:
  home: &home {loss: 0.08, burst: 25ms, delay: 20ms, down: 3Mbps, queue: 0ms, lossy_publish: false}
  far: {<<: *home, delay: 70ms}
  wifi8: {up: 3x}
shared:
  campus: {down: 1.25x}
rooms:
  - name: pairs
    count: 10
    start: 2s
    join_over: 2s
    stay: 20s
    budget: {ratio: 0.1}
    media: {adapts: true}
    people:
      - {count: 1, link: clean}
      - {count: 2, link: home, via: campus, behaviour: greedy}
events:
  - {at: 14s, kill: busiest, restart_after: 3s, disk: old}
  - {at: 8s, set_link: home, to: {down: 0.6x}, for: 5s}
  - {at: 20s, cut_off: 0, from: standby, direction: out, for: 3s}
  - {at: 21s, remove_member: pairs, share: 0.1}
  - {at: 22s, set_budget: pairs, to: {burst_bytes: 16000}}
  - {at: 23s, starve: store-leader, cpu: 0.2, for: 1s}
  - {at: 24s, second_connection: pairs, share: 0.1}
  - {at: 25s, competing_flow: campus, flows: 2}
expect:
  total.late_frames: {max: 0.01}
  campus.peak_load: {min: 1, max: 2}
`

func parse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func equal(t *testing.T, what string, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s = %+v, want %+v", what, got, want)
	}
}

func TestPartialSettingsChangeOnlyTheKeysThatTheyName(t *testing.T) {
	s := parse(t, example)
	wantMedia := DefaultMedia
	wantMedia.Adapts, wantMedia.FirstSeq = true, 65000
	equal(t, "media", s.Rooms[0].Media, wantMedia)
	equal(t, "warmup", s.Warmup, 5*time.Second)

	budget := s.Rooms[0].Budget.Apply(media.DefaultBudget)
	equal(t, "budget", budget, media.Budget{Ratio: 0.1, BurstBytes: media.DefaultBudget.BurstBytes, MaxAge: 300 * time.Millisecond})
	equal(t, "changed budget", s.Events[4].Budget.Apply(budget), media.Budget{Ratio: 0.1, BurstBytes: 16000, MaxAge: 300 * time.Millisecond})

	home := Link{Loss: 0.08, Burst: 25 * time.Millisecond, Delay: 20 * time.Millisecond, Down: Rate{Bps: 3e6}, Up: Rate{Bps: 4e6}}
	far, changed, wifi := home, home, BuiltinLinks()["wifi8"]
	far.Delay, changed.Down, wifi.Up = 70*time.Millisecond, Rate{Multiple: 0.6}, Rate{Multiple: 3}
	equal(t, "links", []Link{s.Links["home"], s.Links["far"], s.Events[0].ChangeLink(home), s.Links["wifi8"]}, []Link{home, far, changed, wifi})
}

func TestAnAliasMeansTheLastAnchorBeforeIt(t *testing.T) {
	s := parse(t, `
duration: 1s
rooms: [{name: pair, people: [{count: 2}]}]
links:
  lossy: &base {loss: 0.5}
  far: &far {<<: *base, delay: 70ms}
  mild: &base {loss: 0.1}
  copy: *base
  farther: {<<: *far, delay: 90ms}
`)
	equal(t, "losses", []float64{s.Links["far"].Loss, s.Links["copy"].Loss, s.Links["farther"].Loss}, []float64{0.5, 0.1, 0.5})
	equal(t, "delay", s.Links["farther"].Delay, 90*time.Millisecond)
}

func TestEventsComeInOrderOfTime(t *testing.T) {
	s := parse(t, example)
	equal(t, "kill", s.Events[1], Event{At: 14 * time.Second, Kind: Kill, Target: Busiest, Restarts: true, RestartAfter: 3 * time.Second, Disk: DiskOld})
	equal(t, "cut", s.Events[2], Event{Index: 2, At: 20 * time.Second, Kind: CutOff, Target: "0", From: Standby, Direction: Out, For: 3 * time.Second})
}

func TestLessonsSpreadJoinsAndSharesFollowTheSeed(t *testing.T) {
	s := parse(t, example)
	lesson := s.Lessons()[5]
	equal(t, "join", lesson.JoinAt, 3*time.Second)
	equal(t, "tutor", lesson.People[0].Tutor, true)
	wire := DefaultMedia.WireBps()
	equal(t, "student", lesson.People[2], Person{Seat: Seat{Link: "home", Via: "campus", Behaviour: Greedy}, Index: 17, Nominal: Nominal{2 * wire, wire, wire}})

	chosen := s.Chosen(s.Events[3])
	equal(t, "number chosen", len(chosen), 3)
	equal(t, "chosen again", s.Chosen(s.Events[3]), chosen)
	if s.Seed++; slices.Equal(s.Chosen(s.Events[3]), chosen) {
		t.Error("another seed chose the same people")
	}
}

func TestMultiplesCountWhatIsOnAndAMuteSparesTutors(t *testing.T) {
	s := parse(t, `
duration: 1s
rooms: [{name: class, count: 4, people: [{}, {camera: false}, {count: 3, camera: false, microphone: false}]}]
events: [{at: 0s, mute: class}]
`)
	people, one := s.Lessons()[0].People, DefaultMedia.WireBps()
	equal(t, "the tutor's link", []float64{people[0].Nominal.Down(), people[0].Nominal.Up()}, []float64{one, one})
	equal(t, "a listener's link", []float64{people[4].Nominal.Down(), people[4].Nominal.Up()}, []float64{one + 91_200, one})
	chosen := s.Chosen(s.Events[0])
	if len(chosen) != 16 || slices.ContainsFunc(chosen, func(index int) bool { return index%5 == 0 }) {
		t.Errorf("the mute hits %v", chosen)
	}
}

func TestFilesAsPeopleSaveThemMeanTheSame(t *testing.T) {
	comparable := func(text string) *Scenario {
		s := parse(t, text)
		s.Events[0].ChangeLink = nil
		return s
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(example)
	for name, text := range map[string]string{
		"CRLF":           strings.ReplaceAll(example, "\n", "\r\n"),
		"CR":             strings.ReplaceAll(example, "\n", "\r"),
		"BOM":            "\ufeff" + example,
		"UTF-16":         utf16,
		"tabs":           strings.NewReplacer(": ", ":\t", "   #", "\t#", "\n", "\t\n").Replace(example),
		"spaced units":   strings.NewReplacer("1.5Mbps", "1.5 Mbps", "300ms", "300 ms", "1.25x", "1.25\u00a0x").Replace(example),
		"percent":        strings.NewReplacer("loss: 0.08", "loss: 8%", "max: 0.01", "max: 1 %").Replace(example),
		"other units":    strings.NewReplacer("1.5Mbps", "1500kbit/s", "300ms", "0.3s", "true", "yes").Replace(example),
		"quotes":         strings.NewReplacer("45s", `"45s"`, "seed: 7", `'seed': '7'`).Replace(example),
		"document marks": "---\n" + example + "...\n",
		"two marks":      "---\n---\n" + example,
	} {
		t.Run(name, func(t *testing.T) { equal(t, "scenario", comparable(text), comparable(example)) })
	}
}

func TestErrorsNameTheLineAndTheKey(t *testing.T) {
	for _, c := range []struct{ from, to, want string }{
		{"seed: 7", "sead: 7", "line 2: sead: unknown key"},
		{"seed: 7", "seed: -1", "line 2: seed: want a whole number"},
		{"duration: 45s\n", "", "line 1: duration: this key is required"},
		{"45s", "45", "line 3: duration: want a time with its unit"},
		{"relays: 3", "relays: 3\nrelays: 4", `line 5: mapping key "relays" already defined`},
		{"relays: 3", "relays: 2", "line 27: events[0].kill: a relay fault needs"},
		{"ratio: 0.3", "ratio: -1", "line 5: budget.ratio: want a number"},
		{"1.5Mbps", "1.5MBps", "line 7: media.video: want a rate"},
		{"1.5Mbps", "1,5Mbps", "line 7: media.video: want a rate"},
		{"1.5Mbps", "2x", "line 7: media.video: want a rate"},
		{"  video", "\tvideo", "line 7: the line is indented with a tab"},
		{"65000", "65536", "line 8: media.first_seq:"},
		{"loss: 0.08", "loss: 8", "line 10: links.home.loss: want a number from 0 to 1"},
		{"loss: 0.08", "stall: {every: 1s, for: 1s}", "line 10: links.home.stall: a stall must be shorter"},
		{"loss: 0.08", "stall: {every: 1s}", "line 10: links.home.stall.for: this key is required"},
		{"*home", "*house", `line 11: links.far.<<: no anchor is named "house"`},
		{"far: {<<: *home", "far: &far {<<: *far", `line 11: links.far.<<: no anchor is named "far"`},
		{"campus: {down", "campus: {loss: 0, down", "line 14: shared.campus.loss: unknown key"},
		{"name: pairs", "name: total", "line 16: rooms[0].name: the name \"total\" is taken"},
		{"count: 10", "count:", "line 17: rooms[0].count: a value is missing"},
		{"count: 2", "count: 8", "line 23: rooms[0].people: a room has 2 to 8 people, not 9"},
		{"link: home", "link: hom", `line 25: rooms[0].people[1].link: no link is named "hom"`},
		{"greedy", "rude", "line 25: rooms[0].people[1].behaviour: want one of"},
		{"at: 14s", "at: 45s", "line 27: events[0].at: 45s is not before the end"},
		{"kill: busiest", "kil: busiest", "line 27: events[0].kil: unknown event"},
		{"kill: busiest", "kill: 3", "line 27: events[0].kill: want an index from 0 to 2"},
		{"restart_after: 3s, ", "", "line 27: events[0]: a node comes back with its disk only if"},
		{"max_age: 300ms", "max_age: 300.5ms", "line 5: budget.max_age: want whole milliseconds"},
		{"disk: old", "pause: 1", "line 27: events[0].pause: unknown key"},
		{"to: {down: 0.6x}", "to: {dwn: 0.6x}", "line 28: events[1].to.dwn: unknown key"},
		{"set_link: home", "set_link: wifi2", "line 28: events[1].set_link: nobody uses"},
		{", for: 1s", "", "line 32: events[5].for: this key is required"},
		{"total.late_frames", "total.late", "line 36: expect.total.late: unknown field"},
		{"total.late_frames", "pairs.competing_kbps", "line 36: expect.pairs.competing_kbps: only total"},
		{"campus.peak_load", "school.peak_load", "line 37: expect.school.peak_load:"},
		{"min: 1", "min: 3", "line 37: expect.campus.peak_load: min is above max"},
		{example, "# nothing\n", "line 1: the file is empty"},
	} {
		_, err := Parse([]byte(strings.Replace(example, c.from, c.to, 1)))
		if err == nil || !strings.HasPrefix(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %s", c.to, err, c.want)
		}
	}
}

func TestLoadPrefersAFileToABuiltinScenario(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range Builtins() {
		if s, err := Load(name); err != nil || s.Name != name {
			t.Errorf("%s: %v", name, err)
		}
	}
	if err := os.WriteFile("storm.yaml", []byte(example), 0o600); err != nil {
		t.Fatal(err)
	}
	if s, err := Load("storm.yaml"); err != nil || s.Name != "example" {
		t.Errorf("the file was not read: %v", err)
	}
	if _, err := Load("strom"); err == nil || !strings.Contains(err.Error(), "first-call") {
		t.Errorf("got %v, want the built-in names", err)
	}
}

func FuzzParseGivesAScenarioOrALine(f *testing.F) {
	f.Add([]byte(example))
	f.Add([]byte("duration: 1s\nrooms: &a [{name: a, people: *a}]\nlinks: &b {<<: *b}"))
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Parse(data)
		if _, located := errors.AsType[*Error](err); !located && (err != nil || len(s.Rooms) == 0) {
			t.Errorf("got %+v, %v", s, err)
		}
	})
}

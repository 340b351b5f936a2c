package dev

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestMain(m *testing.M) { harnesstest.Main(m) }

func start(t *testing.T, args ...string) (*exec.Cmd, Info) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), harnesstest.Binary(t), append([]string{"dev", "--json", "--port", "0"}, args...)...)
	cmd.Env = append(cmd.Environ(), "TMPDIR="+t.TempDir())
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	var info Info
	if err == nil {
		err = json.NewDecoder(output).Decode(&info)
	}
	if err != nil || len(info.Nodes) != nodes {
		t.Fatalf("dev printed %+v: %v", info, err)
	}
	return cmd, info
}

func running(pid int) bool {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := proc.Stat()
	return err == nil && stat.State != "Z"
}

func expectNodesToEnd(t *testing.T, cmd *exec.Cmd, info Info, signal syscall.Signal) {
	t.Helper()
	if err := cmd.Process.Signal(signal); err != nil {
		t.Fatal(err)
	}
	if err := cmd.Wait(); err != nil && signal != syscall.SIGKILL {
		t.Errorf("dev ended with %v", err)
	}
	for _, n := range info.Nodes {
		for deadline := time.Now().Add(startWithin); running(n.PID); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s outlived dev", n.ID)
			}
		}
	}
}

func TestNoNodeOutlivesAKilledDev(t *testing.T) {
	t.Parallel()
	cmd, info := start(t)
	expectNodesToEnd(t, cmd, info, syscall.SIGKILL)
}

func TestATokenFromTheAPILeadsThroughItsMembersEmulatedLink(t *testing.T) {
	t.Parallel()
	cmd, info := start(t, "--link", "mobile15")
	client := &api.Client{URL: info.API, Key: info.APIKey}
	if _, err := client.PutRoom(t.Context(), "maths", api.RoomChange{Members: []api.Member{{ID: "ann"}, {ID: "bob"}}}); err != nil {
		t.Fatal(err)
	}
	urls := func(member string) []string {
		t.Helper()
		token, err := client.Token(t.Context(), "maths", member, 0)
		if err != nil || len(token.URLs) == 0 || token.Token == "" {
			t.Fatalf("%s's token is %+v: %v", member, token, err)
		}
		for _, n := range info.Nodes {
			if slices.Contains(token.URLs, n.URL) {
				t.Errorf("%s would dial %s directly", member, n.ID)
			}
		}
		return token.URLs
	}
	ann, again, bob := urls("ann"), urls("ann"), urls("bob")
	if !slices.Contains(again, ann[0]) || slices.Contains(bob, ann[0]) {
		t.Errorf("each member has one link of their own, but ann got %v and %v, and bob %v", ann, again, bob)
	}
	if _, err := client.Token(t.Context(), "maths", "nobody", 0); api.CodeOf(err) != api.CodeNotFound {
		t.Errorf("a token for no member: %v", err)
	}
	expectNodesToEnd(t, cmd, info, syscall.SIGINT)
}

func TestTheLinkSeatsATutorAndStudentsAndNobodyElse(t *testing.T) {
	t.Parallel()
	cmd, info := start(t)
	_, invite, _ := strings.Cut(info.Link, "#invite=")
	join := func(invite string, want int) {
		t.Helper()
		response, err := http.Post(info.API+"/dev/join", "application/json", strings.NewReader(fmt.Sprintf(`{"invite":%q}`, invite)))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if response.StatusCode != want {
			t.Fatalf("join: %s, want %d", response.Status, want)
		}
	}
	join("guessed", http.StatusForbidden)
	join(invite, http.StatusOK)
	join(invite, http.StatusOK)
	r, err := (&api.Client{URL: info.API, Key: info.APIKey}).Room(t.Context(), info.Room)
	if err != nil || len(r.Members) != 2 || r.Members[0].Role != room.Tutor || r.Members[1].Role != room.Student {
		t.Errorf("the room is %+v: %v", r, err)
	}
	expectNodesToEnd(t, cmd, info, syscall.SIGINT)
}

func TestAReloadEscapesNoLockAndNoWait(t *testing.T) {
	t.Parallel()
	cmd, info := start(t)
	_, invite, _ := strings.Cut(info.Link, "#invite=")
	client := &api.Client{URL: info.API, Key: info.APIKey}
	join := func(former api.Token) (token api.Token) {
		t.Helper()
		response, err := http.Post(info.API+"/dev/join", "application/json", strings.NewReader(fmt.Sprintf(`{"invite":%q,"former":%q}`, invite, former.Token)))
		if err != nil {
			t.Fatal(err)
		}
		err = json.NewDecoder(response.Body).Decode(&token)
		if response.Body.Close(); err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("join: %s, %v", response.Status, err)
		}
		return token
	}
	join(api.Token{})
	student := join(api.Token{})
	allowed := []track.Source{track.Camera}
	if _, err := client.PutMember(t.Context(), info.Room, api.Member{ID: "guest-2", MayPublish: allowed, Waiting: new(true)}); stored(err) != nil {
		t.Fatal(err)
	}
	join(join(student))
	r, err := client.Room(t.Context(), info.Room)
	if err != nil {
		t.Fatal(err)
	}
	if m := r.Members[len(r.Members)-1]; m.ID != "guest-4" || !slices.Equal(m.MayPublish, allowed) || m.Waiting == nil || !*m.Waiting {
		t.Errorf("after two reloads the student is %+v", m)
	}
	expectNodesToEnd(t, cmd, info, syscall.SIGINT)
}

func TestReloadsOfOneTabDoNotFillTheRoom(t *testing.T) {
	t.Parallel()
	cmd, info := start(t)
	_, invite, _ := strings.Cut(info.Link, "#invite=")
	var last api.Token
	for range room.MaxMembers + 2 {
		response, err := http.Post(info.API+"/dev/join", "application/json", strings.NewReader(fmt.Sprintf(`{"invite":%q,"former":%q}`, invite, last.Token)))
		if err != nil {
			t.Fatal(err)
		}
		err = json.NewDecoder(response.Body).Decode(&last)
		if response.Body.Close(); err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("join: %s, %v", response.Status, err)
		}
	}
	expectNodesToEnd(t, cmd, info, syscall.SIGINT)
}

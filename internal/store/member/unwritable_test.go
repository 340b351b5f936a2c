package member

import (
	"bytes"
	"encoding/json"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/pki"
)

func TestOnlyAWrongPathOrADirectoryInUseIsNoFaultOfTheDisk(t *testing.T) {
	t.Parallel()
	for _, errno := range []syscall.Errno{syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.ESTALE, syscall.EPERM, syscall.EBADMSG, syscall.ENOTCONN} {
		if !isDiskFault(&fs.PathError{Op: "open", Err: errno}) {
			t.Errorf("%v ends the node", errno)
		}
	}
	dir := t.TempDir()
	defer must(lockDir(dir)).Close()
	must(0, os.Symlink("nowhere", filepath.Join(dir, "link")))
	for _, wrong := range []string{dir, filepath.Join(dir, "lock", "store"), filepath.Join(dir, "link", "store")} {
		if _, err := lockDir(wrong); err == nil || isDiskFault(err) {
			t.Errorf("%s: got %v", wrong, err)
		}
	}
}

// answering stands in for the other members.
type answering struct {
	roster string
	status func(name string) status
}

func (a answering) RoundTrip(r *http.Request) (*http.Response, error) {
	name := r.Header.Get(AddresseeHeader)
	header := http.Header{senderHeader: {name}, rosterHeader: {a.roster}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(bytes.NewReader(must(json.Marshal(a.status(name)))))}, nil
}

func emptyMember(t *testing.T, name string) *server {
	keys := must(pki.Generate(filepath.Join(t.TempDir(), "keys")))
	config := Config{Name: name, Members: map[string]string{"a": "127.0.0.1:1", "b": "127.0.0.1:2", "c": "127.0.0.1:3"}, Dir: t.TempDir(), KeysDir: keys.Dir}
	m := must(newServer(orders{Config: config}, must(net.Listen("tcp", "127.0.0.1:0")), slog.New(slog.DiscardHandler)))
	t.Cleanup(func() { halt(m) })
	return m
}

func TestAMemberWhoseDiskFailsWhileItWaitsLeavesTheFoundingToAnother(t *testing.T) {
	t.Parallel()
	m := emptyMember(t, "a")
	m.peers.Transport = answering{m.roster(), func(string) status {
		must(0, os.MkdirAll(filepath.Join(m.config.Dir, "probe"), 0o700)) // so that file cannot be made again
		return status{}
	}}
	var starting sync.WaitGroup
	starting.Go(func() { _ = m.recoverAndStart(t.Context()) })
	t.Cleanup(starting.Wait)
	eventually(t, "a wait for its disk", func() bool {
		if m.etcd.Load() != nil {
			t.Fatal("it has founded the store")
		}
		return strings.HasPrefix(m.state().Waiting, "its disk: ")
	})
	if said := must(m.status()); said.Founding || !said.Unwritable {
		t.Errorf("it tells the others %+v", said)
	}
}

// The second member passes over the first, whose disk is then mended. That one says that it founds the store just after it was asked.
func TestAMemberSaysThatItFoundsTheStoreAndThenAsksAgain(t *testing.T) {
	t.Parallel()
	m := emptyMember(t, "b")
	var asked atomic.Int32
	m.peers.Transport = answering{m.roster(), func(name string) status {
		if name != "a" {
			return status{}
		}
		round := asked.Add(1)
		if round == 2 && !must(m.status()).Founding {
			t.Error("the first member could not have heard of it")
		}
		return status{Unwritable: round == 1, Founding: round > 1}
	}}
	var starting sync.WaitGroup
	starting.Go(func() { _ = m.recoverAndStart(t.Context()) })
	t.Cleanup(starting.Wait)
	eventually(t, "a wait for the first member", func() bool {
		if m.etcd.Load() != nil {
			t.Fatal("it has founded a second store")
		}
		return m.state().Waiting == "waiting for a to found the store"
	})
	if must(m.status()).Founding {
		t.Error("it would keep the first member waiting too")
	}
}

// hanging stands in for a donor whose disk is frozen.
type hanging struct{}

func (hanging) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestADonorThatRunsAndSendsNothingIsGivenUpSoonAndThenLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &server{config: orders{Config: Config{Members: map[string]string{"a": "a.example:1"}}}, peers: &http.Client{Transport: hanging{}}, donorPatience: time.Minute}
		for _, want := range []time.Duration{5 * time.Second, 10 * time.Second} {
			began := time.Now()
			if _, err := m.download(t.Context(), decision{donor: "a"}, true, ""); err == nil || time.Since(began) != want {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
		}
	})
}

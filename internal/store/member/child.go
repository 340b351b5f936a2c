package member

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/dnscache"
	"github.com/brightbay/brightrelay/internal/platform/gctune"
	"github.com/brightbay/brightrelay/internal/store/child"
)

const memberRole = "brightrelay: store member"

const (
	reportInterval = 100 * time.Millisecond
	// socketFD is the first of a child's extra files.
	socketFD = 3
)

func init() { child.Register(memberRole, runMember) }

// orders are what a member reads from its standard input. The names of suspects follow, and the end of that input stops it.
type orders struct {
	Config
	// Reached is how far an earlier child of the same parent had got, or zero.
	Reached progress
	// Unwritable says why the child may only read the directory, if so.
	Unwritable string
}

// report is one line of a member's standard output: its state, its last words, or a log record.
type report struct {
	State     *State `json:"state,omitempty"`
	Stalled   bool   `json:"stalled,omitempty"`
	Failure   string `json:"failure,omitempty"`
	Refusal   string `json:"refusal,omitempty"`
	Dismissal string `json:"dismissal,omitempty"`

	Level   slog.Level     `json:"level,omitempty"`
	Message string         `json:"msg,omitempty"`
	Attrs   map[string]any `json:"attrs,omitempty"`
}

func (r report) send() { _ = json.NewEncoder(os.Stdout).Encode(r) }

// refusalError is a failure that no waiting will mend.
type refusalError string

func (e refusalError) Error() string { return string(e) }

// dismissalError ends the node, even if its member has run.
type dismissalError string

func (e dismissalError) Error() string { return string(e) }

func runMember() {
	if err := serveParent(); errors.As(err, new(refusalError)) {
		report{Refusal: err.Error()}.send()
	} else if errors.As(err, new(dismissalError)) {
		report{Dismissal: err.Error()}.send()
	} else if err != nil {
		report{Failure: err.Error()}.send()
	}
}

// serveParent leaves etcd running. Its files are always fit for a crash.
func serveParent() error {
	dnscache.Remember()
	var o orders
	input := json.NewDecoder(os.Stdin)
	if err := input.Decode(&o); err != nil {
		return err
	}
	listener, err := net.FileListener(os.NewFile(socketFD, "socket"))
	if err != nil {
		return err
	}
	m, err := newServer(o, listener, slog.New(slog.NewJSONHandler(os.Stdout, nil)).WithGroup("attrs"))
	if err != nil {
		return err
	}
	go gctune.Pace(gcPercent)
	ended := make(chan error, 2)
	go func() { ended <- m.run(context.Background()) }()
	suspects := make(chan string, len(o.Members))
	go m.heedSuspicions(context.Background(), suspects)
	go func() {
		for name := ""; input.Decode(&name) == nil; {
			offer(suspects, name)
		}
		time.AfterFunc(stopWithin, func() { os.Exit(1) }) // there may be no parent left to kill it
		m.leave()
		ended <- nil
	}()
	for {
		select {
		case err := <-ended:
			return err
		case <-time.After(reportInterval):
			report{State: m.state(), Stalled: m.isStalled()}.send()
		}
	}
}

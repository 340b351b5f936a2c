package api

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
)

// These are the answers about relays that changes wait for. Each gives the command that ends the wait.

// noProcess is the `started` of a relay that rooms name, and the registry does not.
const noProcess = "none"

// ProcessName tells one process of a relay from its others, by when it started.
func ProcessName(started time.Time) string {
	if started.IsZero() {
		return noProcess
	}
	return started.UTC().Format(time.RFC3339Nano)
}

// ForgetAdvice says how to end the wait for a relay's process, or a store.Wait, which has none.
func ForgetAdvice(relay, process string) string {
	command := "brightrelay relays forget " + relay
	if store.IsWait(relay) {
		return "once every node of the earlier store is stopped for good, run `" + command + "`"
	}
	if process != "" {
		command += " --started " + process
	}
	return "if that machine is off for good, run `" + command + "`"
}

// ErrNoRelay is for a Cluster to return.
var ErrNoRelay = &Error{Code: CodeNotFound, Message: "no such relay"}

// NoSuchWait refuses to end a wait that is not open, and names those that are.
func NoSuchWait(open []store.Wait) *Error {
	return waitingFor(CodeNotFound, "there is no such wait, but every change is pending", namesOf(open), nil)
}

// RelayAlive refuses to forget a relay, and gives the sign of life.
func RelayAlive(sign string) *Error {
	return &Error{Code: CodeRelayAlive, Message: "the relay is running, since " + sign + "; stop it first, and then repeat the call"}
}

// StartedAgain refuses to forget a relay whose latest process is not the one that was meant.
func StartedAgain(relay string, started time.Time) *Error {
	return &Error{Code: CodeRelayAlive, Message: "the relay may be running, since it has started again: check once more, and " + ForgetAdvice(relay, ProcessName(started))}
}

// RelayAwaited refuses a forget that would end a wait, and names no process.
func RelayAwaited(relay string, started time.Time) *Error {
	return waitingFor(CodeRelayAwaited, "a room may still be carried by this relay, so the call must name its process", []string{relay}, map[string]string{relay: ProcessName(started)})
}

// Pending is the answer to a change that these relays have yet to confirm.
func Pending(relays ...string) *Error { return PendingOn(relays, nil) }

// PendingOn is Pending with each relay's ProcessName.
func PendingOn(relays []string, started map[string]string) *Error {
	return waitingFor(CodePending, "the change is stored, but a relay that may carry the room has not applied it yet; repeat the call", relays, started)
}

// mayBeCarried is the answer to a change of a missing room, while a restore's waits are open.
func mayBeCarried(waits []string) *Error {
	return waitingFor(CodeUnavailable, "this store has no such room, but a relay of the earlier store may carry it; repeat the call", waits, nil)
}

func waitingFor(code Code, why string, relays []string, started map[string]string) *Error {
	sentences := []string{why}
	for _, relay := range relays {
		sentences = append(sentences, fmt.Sprintf("It waits for %s: %s", relay, ForgetAdvice(relay, started[relay])))
	}
	return &Error{Code: code, Message: strings.Join(sentences, ". "), Relays: relays, Started: started}
}

// JoinPending makes one of the errors that are pending, which names all their relays. It is nil if none is.
func JoinPending(errs ...error) *Error {
	var relays []string
	started, found := map[string]string{}, false
	for _, err := range errs {
		if e, ok := errors.AsType[*Error](err); ok && e.Code == CodePending {
			relays, found = append(relays, e.Relays...), true
			maps.Copy(started, e.Started)
		}
	}
	if !found {
		return nil
	}
	return PendingOn(slices.Compact(slices.Sorted(slices.Values(relays))), started)
}

func namesOf(waits []store.Wait) (names []string) {
	for _, wait := range waits {
		names = append(names, wait.Name)
	}
	return names
}

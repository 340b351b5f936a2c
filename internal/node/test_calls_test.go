package node

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/testcall"
)

func TestTestCallsAreFewAndShareNoTokenWithLessons(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first", "--test-calls", "1")
	start := func() (call testcall.Call, err error) {
		response, err := http.Post(n.url+testcall.Path, "", nil) //nolint:noctx // the test's own node
		if err != nil {
			return call, err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return call, fmt.Errorf("status %d", response.StatusCode)
		}
		return call, json.NewDecoder(response.Body).Decode(&call)
	}
	var call testcall.Call
	next := func(context.Context) (err error) {
		call, err = start()
		return err
	}
	tokens := makeRoom(t, n.api, "maths", "ann")
	eventually(t, "a call", next)
	if _, err := start(); err == nil {
		t.Error("a second call began")
	}
	dial(t, n.url, joinAs(call.Sender)).expectEnd(protocol.CodeBadToken)
	dial(t, call.URL, joinAs(tokens["ann"])).expectEnd(protocol.CodeBadToken)

	first := call
	enter(t, call.URL, joinAs(call.Sender)).send(protocol.Message{Type: protocol.TypeLeave})
	eventually(t, "a call in the place of one that was left", next)
	dial(t, first.URL, joinAs(first.Receiver)).expectEnd(protocol.CodeNoRoom)
}

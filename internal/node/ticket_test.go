package node

import (
	"context"
	"encoding/json"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

func post(url, path string, join protocol.Join) []protocol.Message {
	return postWith(http.DefaultClient, url, path, join)
}

// postWith leaves out that a dial has had to wait, which any may on a busy machine.
func postWith(client *http.Client, url, path string, join protocol.Join) (messages []protocol.Message) {
	for deadline := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
		response, err := client.Post(join.PostURL(url, path), "text/plain", strings.NewReader(join.Token))
		must(0, err)
		answered := response.StatusCode != http.StatusNoContent
		if answered {
			must(0, json.NewDecoder(response.Body).Decode(&messages))
		}
		response.Body.Close()
		if inLine := !answered && path == protocol.TicketPath; !inLine || time.Now().After(deadline) {
			return slices.DeleteFunc(messages, func(m protocol.Message) bool { return m.Type == protocol.TypeQueued })
		}
	}
}

func ticketed(token string) protocol.Join {
	join := joinAs(token)
	join.Standbys, join.Socket, join.Hello = true, 1, true
	return join
}

func find(messages []protocol.Message, kind protocol.Type) (none protocol.Message) {
	if i := slices.IndexFunc(messages, func(m protocol.Message) bool { return m.Type == kind }); i >= 0 {
		return messages[i]
	}
	return none
}

func TestATicketIsOneDialHoweverOftenItIsAskedForAndIsVoidWithItsToken(t *testing.T) {
	t.Parallel()
	n := newSite(t).start("first")
	tokens := makeRoom(t, n.api, "maths", "ann", "bob")
	if got := post(n.url, protocol.PreparePath, ticketed(tokens["bob"])); len(got) > 0 || must(n.api.Room(t.Context(), "maths")).Owner != "" {
		t.Fatalf("preparing in an empty room gave %+v, or placed the room", got)
	}
	enter(t, n.url, joinAs(tokens["ann"]))

	join := ticketed(tokens["bob"])
	var tickets [4][]protocol.Message
	var requests sync.WaitGroup
	for i := range tickets {
		requests.Go(func() { tickets[i] = post(n.url, protocol.TicketPath, join) })
	}
	s := dial(t, n.url, join)
	requests.Wait()
	welcome, offer := s.expect(protocol.TypeWelcome), s.expect(protocol.TypeOffer)
	for _, ticket := range tickets {
		if !reflect.DeepEqual(find(ticket, protocol.TypeWelcome), welcome) || find(ticket, protocol.TypeOffer).SDP != offer.SDP || len(find(ticket, protocol.TypeRoster).People) != 2 {
			t.Fatalf("the WebSocket had %+v, and a ticket %+v", welcome, ticket)
		}
	}

	eventually(t, "remove Bob", func(ctx context.Context) error { return n.api.RemoveMember(ctx, "maths", "bob") })
	if got := post(n.url, protocol.TicketPath, join); len(got) > 0 {
		t.Errorf("after the removal, the same request got %+v", got)
	}
	for _, path := range []string{protocol.TicketPath, protocol.PreparePath} {
		for token, want := range map[string]protocol.Code{tokens["bob"]: protocol.CodeRemoved, "forged": protocol.CodeBadToken} {
			if got := post(n.url, path, ticketed(token)); len(got) != 1 || got[0].Error == nil || got[0].Error.Code != want {
				t.Errorf("%s gave %+v, want only %s", path, got, want)
			}
		}
	}
}

package node

import (
	"net/http"
	"testing"
)

func TestTheRemovalOfAMemberNamedDotDotDeletesNoRoom(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	makeRoom(t, n.api, "maths", "ann")
	request := must(http.NewRequestWithContext(t.Context(), http.MethodDelete, n.url+"/v1/rooms/maths/members/..", nil))
	request.Header.Set("Authorization", "Bearer "+n.api.Key)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if _, err := n.api.Room(t.Context(), "maths"); err != nil || response.StatusCode != http.StatusBadRequest {
		t.Errorf("the answer is %s, and the room gives %v", response.Status, err)
	}
}

package api

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// callOn fills each wildcard of a route with one ID.
func callOn(route, id string) string { return regexp.MustCompile(`{\w+}`).ReplaceAllString(route, id) }

func TestEveryRouteRefusesAParameterThatItDoesNotKnow(t *testing.T) {
	r := newRig(t)
	r.lesson("a")
	r.linkKeys = append(r.linkKeys, r.Key)
	for route := range new(server).routes() {
		r.expect(callOn(route, "a")+"?month=3", "", http.StatusBadRequest, `"field":"month"`)
		r.expect(callOn(route, "a")+"?month=%zz", "", http.StatusBadRequest, "query")
		if strings.HasPrefix(route, "GET ") {
			r.expect(callOn(route, "a"), `{"month":3}`, http.StatusBadRequest, `"field":"month"`)
		}
	}
	for call, field := range map[string]string{
		"GET /v1/rooms?limit=1&limit=2":               "limit",
		"GET /v1/rooms?Limit=1":                       "Limit",
		"GET /v1/rooms/a?limit=1":                     "limit",
		"GET /v1/backup?mark=no":                      "mark",
		"POST /v1/restore?earlier_nodes_stopped=True": "earlier_nodes_stopped",
	} {
		r.expect(call, "", http.StatusBadRequest, `"field":"`+field+`"`)
	}
	r.expect("GET /v1/rooms?after=&limit=1&", "", http.StatusOK, `"id":"a"`)
}

func TestEveryRouteOfARoomAnswers404ForNoRoom(t *testing.T) {
	r := newRigWithRoom(t)
	// The first makes the room. The others concern what outlives it, or are done once it is gone.
	needNoRoom := []string{
		"PUT /v1/rooms/{room}", "DELETE /v1/rooms/{room}", "DELETE /v1/rooms/{room}/report",
		"GET /v1/takes/{room}", "POST /v1/takes/{room}", "POST /v1/rooms/{room}/recordings",
	}
	r.raiseToNewest()
	r.lesson("deleted")
	must(t, r.DeleteRoom(t.Context(), "deleted"))
	for route := range new(server).routes() {
		if strings.Contains(route, "{room}") && !slices.Contains(needNoRoom, route) {
			r.expect(callOn(route, "unknown"), "", http.StatusNotFound, string(CodeNotFound))
			r.expect(callOn(route, "deleted"), "", http.StatusNotFound, string(CodeNotFound))
		}
	}
}

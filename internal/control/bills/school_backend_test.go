package bills_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/recorders"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	apiKey   = "key"
	roomPath = "/v1/rooms/" + roomID
)

var (
	memberIDs = []string{"tom", "ann", "bob", "mum"}
	roles     = []room.Role{room.Tutor, room.Student, room.Student, room.Observer, room.Assistant}
)

type fields = map[string]any

// backend is the application and its operator.
type backend struct {
	*school
	bookings int
	backup   []apiclient.BackupPage
	holdings recorders.Holdings
}

// calls has the API's changing calls by their operationId, with how often each is drawn.
var calls = map[string]struct {
	weight int
	make   func(*backend)
}{
	"putRoom":   {12, (*backend).putRoom},
	"endLesson": {5, (*backend).endLesson},
	"putMember": {6, func(b *backend) { b.call("PUT", b.memberPath(), fields{"role": pick(b.school, roles...)}, nil) }},
	"setPermissions": {6, func(b *backend) {
		b.call("PATCH", b.memberPath(), pick(b.school, fields{"waiting": true}, fields{"waiting": false}, fields{"waiting": false}, fields{"may_publish": []string{}}), nil)
	}},
	"removeMember": {1, func(b *backend) { b.call("DELETE", b.memberPath(), nil, nil) }},
	"deleteRoom":   {3, (*backend).deleteRoom},
	"setBudget": {1, func(b *backend) {
		b.call("PATCH", roomPath+"/budget", fields{"max_age_ms": 200 + b.random.IntN(200)}, nil)
	}},
	"makeToken":    {1, func(b *backend) { b.call("POST", b.memberPath()+"/token", fields{"ttl_seconds": 86400 + b.step}, nil) }},
	"eraseReport":  {1, func(b *backend) { b.erase("DELETE", roomPath+"/report", nil) }},
	"erase":        {1, func(b *backend) { b.erase("POST", "/v1/erasures", fields{"room": roomID}) }},
	"drain":        {1, func(b *backend) { b.call("PUT", b.relayPath()+"/drain", nil, nil) }},
	"undrain":      {1, func(b *backend) { b.call("DELETE", b.relayPath()+"/drain", nil, nil) }},
	"forgetRelay":  {2, func(b *backend) { b.call("DELETE", b.relayPath(), nil, nil) }},
	"raiseVersion": {}, // at raiseAt
	"backup":       {2, (*backend).takeBackup},
	"restore":      {1, (*backend).restore},
	"claimLessons": {}, // the recorder makes it
}

// callsApart change only what is known of archives, their holders and their links. They write no room, book or bill.
var callsApart = []string{
	"forgetHolder", "holdersWork", "confirmWork", "recallSpools", "reportHoldings", "useArchive", "offerArchive", "moveArchive",
	"announceRecording", "announceRecordingOfRoom", "makeLink", "checkLink",
}

func TestTheSchoolMakesEveryChangingCallOfTheAPI(t *testing.T) {
	description, err := openapi3.NewLoader().LoadFromFile("../api/openapi.yaml")
	if err != nil {
		t.Fatal(err)
	}
	changing := []string{"backup"} // a read that leaves a mark
	for _, path := range description.Paths.Map() {
		for method, operation := range path.Operations() {
			if method != http.MethodGet {
				changing = append(changing, operation.OperationID)
			}
		}
	}
	known := slices.AppendSeq(slices.Clone(callsApart), maps.Keys(calls))
	slices.Sort(known)
	if slices.Sort(changing); !slices.Equal(changing, known) {
		t.Errorf("the API's changing calls are\n%v\nand the school knows\n%v", changing, known)
	}
}

func (s *school) newAPI() http.Handler {
	s.backend.school = s
	clock := wallclock.New(s.timeOfDay)
	clock.Settle()
	return api.NewHandler(api.Config{
		Store: s.store, Cluster: apiCluster{school: s}, Reports: noReports{}, Clock: clock, APIKeys: []string{apiKey},
		SignToken: func(_ context.Context, claims token.Claims) (string, error) {
			text, err := json.Marshal(claims)
			return string(text), err
		},
	})
}

// useAPI often makes a second call within 3 s of the first.
func (s *school) useAPI() {
	b := &s.backend
	switch {
	case !s.stored().isOpen() && s.oneIn(10), s.step == 0:
		b.remake()
	case s.isOlder() && s.step >= s.raiseAt:
		b.call("PUT", "/v1/version", fields{"version": compat.Newest}, nil)
	case s.oneIn(s.callsEvery):
		if b.anyCall(); s.oneIn(2) {
			b.soon(b.anyCall)
		}
	}
}

func (b *backend) soon(do func()) {
	if b.oneIn(2) {
		b.pause()
		do()
	} else {
		b.after(b.between(0, 3*time.Second), do)
	}
}

func (b *backend) anyCall() {
	var drawn []string
	for _, name := range slices.Sorted(maps.Keys(calls)) {
		drawn = append(drawn, slices.Repeat([]string{name}, calls[name].weight)...)
	}
	calls[pick(b.school, drawn...)].make(b)
}

// billed is how a backend goes on once it has a bill.
func (b *backend) billed() {
	if b.isBusy() && b.oneIn(2) {
		b.after(b.between(0, 3*time.Second), pick(b.school, b.deleteRoom, b.rebook, b.rebook))
	}
}

// call goes to any node that has the store, and reports whether it was answered with success.
func (b *backend) call(method, path string, body, answer any) bool {
	n := b.anyNode()
	if n == nil {
		return false
	}
	status, sent := b.callAt(n, method, path, body, answer)
	if answer == nil {
		b.note(method, path, string(sent[:min(len(sent), 400)]), "at", n.name, status)
	}
	return status < http.StatusMultipleChoices
}

func (b *backend) callAt(n *node, method, path string, body, answer any) (status int, sent []byte) {
	var err error
	if body != nil {
		sent, err = json.Marshal(body)
		b.must(err)
	}
	request, response := httptest.NewRequest(method, path, bytes.NewReader(sent)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+apiKey)
	request.Header.Set("Content-Type", "application/json")
	b.acting.Store(n)
	b.api.ServeHTTP(response, request)
	switch b.stored(); {
	case response.Code == http.StatusBadRequest || response.Code == http.StatusInternalServerError:
		b.must(fmt.Errorf("%s %s %s: %s", method, path, sent, response.Body))
	case response.Code < http.StatusMultipleChoices && answer != nil:
		b.must(json.Unmarshal(response.Body.Bytes(), answer))
	}
	return response.Code, sent
}

func (b *backend) memberPath() string { return roomPath + "/members/" + pick(b.school, memberIDs...) }

func (b *backend) relayPath() string { return "/v1/relays/" + pick(b.school, b.nodes...).name }

func (b *backend) nextBooking() fields {
	if b.isOlder() {
		return nil
	}
	b.bookings++
	return fields{"booking": b.bookings}
}

func (b *backend) members() (members []fields) {
	for i, id := range memberIDs {
		role := pick(b.school, roles[i], roles[i], roles[i], pick(b.school, roles...))
		if role == room.Assistant && b.isOlder() {
			role = room.Observer
		}
		members = append(members, fields{"id": id, "role": role, "waiting": b.oneIn(6)})
	}
	return members
}

func (b *backend) remake() {
	b.call("PUT", roomPath, fields{"metadata": b.nextBooking(), "members": b.members(), "record": b.oneIn(2)}, nil)
}

func (b *backend) rebook() { b.call("PUT", roomPath, fields{"metadata": b.nextBooking()}, nil) }

// putRoom makes any mix of changes at once.
func (b *backend) putRoom() {
	change, now := fields{}, time.Now()
	if b.oneIn(2) || !b.stored().isOpen() {
		change["metadata"] = b.nextBooking()
	}
	if b.oneIn(2) {
		change["members"] = b.members()
	}
	if b.oneIn(4) {
		change["record"] = b.oneIn(2)
	}
	if b.oneIn(6) {
		change["needs_tutor"] = b.oneIn(2)
	}
	if b.oneIn(5) {
		change["opens"], change["closes"] = nil, nil
		change[pick(b.school, "opens", "closes")] = now.Add(b.between(-2*time.Second, 20*time.Second))
		b.after(b.between(5*time.Second, 40*time.Second), func() {
			if b.stored().isOpen() {
				b.call("PUT", roomPath, fields{"opens": nil, "closes": nil}, nil)
			}
		})
	}
	b.call("PUT", roomPath, change, nil)
}

// endLesson often readies the room for its next booking at once.
func (b *backend) endLesson() {
	if b.call("POST", roomPath+"/end", nil, nil); b.oneIn(2) {
		b.soon(b.remake)
	}
}

func (b *backend) deleteRoom() {
	if b.oneIn(3) {
		b.takeBackup()
		b.pause()
	}
	b.call("DELETE", roomPath, nil, nil)
	b.soon(pick(b.school, b.remake, b.remake, b.restore, func() {}))
}

// erase would wait for seconds below version 4, and the school stands still during a call.
func (b *backend) erase(method, path string, body any) {
	if !b.isOlder() {
		b.call(method, path, body, nil)
	}
}

func (b *backend) takeBackup() {
	var pages []apiclient.BackupPage
	for next := ""; len(pages) == 0 || next != ""; next = pages[len(pages)-1].Next {
		var page apiclient.BackupPage
		if !b.call("GET", "/v1/backup?mark=true&after="+url.QueryEscape(next), nil, &page) {
			return
		}
		pages = append(pages, page)
	}
	b.note("backup")
	b.backup = pages
}

func (b *backend) restore() {
	for i, page := range b.backup {
		query := url.Values{"run": {fmt.Sprint(b.step, "-", i)}, "mark": {b.backup[0].Mark()}, "earlier_nodes_stopped": {"true"}}
		var result apiclient.RestoreResult
		done := b.call("POST", "/v1/restore?"+query.Encode(), page, &result)
		b.note("restore:", done, result.Restored)
	}
}

// token returns a member's claims, or none.
func (b *backend) token(member string) (claims token.Claims) {
	var made apiclient.Token
	if b.call("POST", roomPath+"/members/"+member+"/token", fields{}, &made) {
		b.must(json.Unmarshal([]byte(made.Token), &claims))
	}
	return claims
}

// claim returns a recorder's, or none.
func (b *backend) claim(n *node) (claims token.Claims) {
	var given apiclient.Claims
	if n.lacksRecorder() {
		b.callAt(n, "POST", "/v1/recordings", fields{"limit": 1}, &given)
		b.must(json.Unmarshal([]byte(given.Lessons[0].Token), &claims))
	}
	return claims
}

func (n *node) lacksRecorder() (lacks bool) {
	n.with(func(l *lesson.Lesson) { lacks = l.Recording().LacksRecorder })
	return lacks && n.held.NeedsRecorder(n.timeOfDay())
}

// apiCluster has what the school's calls use of a cluster.
type apiCluster struct {
	api.Cluster
	school *school
}

// AwaitApplied sends the record to the relays that may carry the room. A deleted room's owner nearly always writes before the answer.
func (c apiCluster) AwaitApplied(_ context.Context, r room.Room) error {
	s, stored := c.school, c.school.stored()
	defer s.acting.Store(s.acting.Load())
	pending := plan.Unconfirmed(r, func(name string) bool {
		n := s.node(name)
		if n.keeper == nil || n.isCut() {
			return false
		}
		s.pause()
		if n.apply(stored); r.Closed && n.hasStore() && !s.oneIn(4) {
			n.tend()
		}
		return true
	})
	if len(pending) > 0 {
		return api.Pending(pending...)
	}
	return nil
}

func (c apiCluster) Drain(_ context.Context, relay string, drain bool, _ func(*room.Calls) error) error {
	c.school.node(relay).draining = drain
	return nil
}

// Forget is the operator's word that a relay is gone with its disk. Another of its name starts later.
func (c apiCluster) Forget(ctx context.Context, relay string, _ *time.Time) error {
	s, gone := c.school, c.school.node(relay)
	if gone.name == "" {
		return s.store.EndWait(ctx, relay)
	} else if gone.keeper != nil {
		return api.RelayAlive("it answers")
	}
	gone.loseDisk()
	s.acting.Load().write(func(r *room.Room) { plan.Forget(r, relay, s.timeOfDay()) })
	return s.store.DeleteRelay(ctx, relay)
}

func (c apiCluster) ClaimUnrecorded(string, int) ([]room.Room, []string) {
	return []room.Room{c.school.acting.Load().held.Room}, nil
}

func (c apiCluster) Holdings() *recorders.Holdings             { return &c.school.backend.holdings }
func (c apiCluster) ProvenTime(time.Duration) time.Time        { return c.school.timeOfDay() }
func (apiCluster) JoinURLs(room.Room) []string                 { return nil }
func (apiCluster) ReadWithin() time.Duration                   { return 0 }
func (apiCluster) Relays(context.Context) ([]api.Relay, error) { return nil, nil }

type noReports struct{ api.Reports }

func (noReports) Spread(context.Context, room.Job) ([]string, error) { return nil, nil }
func (noReports) Counter() room.JobNumber                            { return 0 }

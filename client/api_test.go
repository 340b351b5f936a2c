package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/egress/webhook"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

func codeOf(err error) string {
	if refusal, ok := errors.AsType[*client.APIError](err); ok {
		return string(refusal.Code)
	}
	return ""
}

func TestEachCallOfTheAPIWorksWhileItsFirstNodeIsDead(t *testing.T) {
	cluster, ctx := startLesson(t, 3), t.Context()
	cluster.Nodes[0].Kill()
	api, err := client.NewAPI(client.APIConfig{URLs: cluster.URLs(), Key: "\uFEFF" + cluster.Keys.APIKeys[0] + "\r\n"})
	if err != nil {
		t.Fatal(err)
	}
	_, made := api.PutRoom(ctx, "b", client.RoomChange{Members: []client.Member{{ID: "t", Role: client.Tutor}}})
	_, added := api.PutMember(ctx, "b", client.Member{ID: "s", Name: "Zoë"})
	budget, changed := api.SetBudget(ctx, "b", client.BudgetChange{Ratio: new(0.4)})
	token, signed := api.Token(ctx, "b", "s", time.Minute)
	stats, read := api.Stats(ctx, "b")
	relays, listed := api.Relays(ctx)
	if err := errors.Join(made, added, changed, signed, read, listed, api.RemoveMember(ctx, "b", "t"),
		api.Drain(ctx, cluster.Nodes[1].Name, true), api.Drain(ctx, cluster.Nodes[1].Name, false)); err != nil {
		t.Fatal(err)
	}
	if budget.Ratio != 0.4 || time.Until(token.Expires) > 2*time.Minute || len(stats.People) != 2 || len(relays) != 3 {
		t.Errorf("got %+v, %+v, %+v and %+v", budget, token, stats, relays)
	}
	var rooms []client.Room
	for room, err := range api.Rooms(ctx) {
		if rooms = append(rooms, room); err != nil {
			t.Fatal(err)
		}
	}
	all := []client.Source{client.Microphone, client.Camera, client.Screen}
	if len(rooms) != 2 || rooms[1].Members[0].Version == "" || !reflect.DeepEqual(rooms[1].Members, []client.Member{{ID: "s", Name: "Zoë", Role: client.Student, MayPublish: all, Waiting: new(false), Version: rooms[1].Members[0].Version}}) {
		t.Errorf("the rooms are %+v", rooms)
	}
	if _, err := api.PutRoom(ctx, "b", client.RoomChange{Members: []client.Member{{ID: "s", Name: "Zo\xeb"}}}); codeOf(err) != "invalid" {
		t.Errorf("a name in Latin-1 got %v", err)
	}
	deleted := api.DeleteRoom(ctx, "b")
	if _, err := api.Room(ctx, "b"); deleted != nil || codeOf(err) != "not_found" {
		t.Errorf("the deletion got %v, and a read %v", deleted, err)
	}
}

// playedNodes answer a change as their names say. Each one's clock is out by another number of hours.
type playedNodes struct {
	t     *testing.T
	tried []string
}

func (n *playedNodes) RoundTrip(r *http.Request) (*http.Response, error) {
	node, answer := r.URL.Host, httptest.NewRecorder()
	now := time.Now().Add(time.Duration(len(node)) * time.Hour)
	if answer.Header().Set("Brightrelay-Time", now.Format(time.RFC3339Nano)); r.Method == http.MethodGet {
		answer.WriteHeader(http.StatusNoContent)
		return answer.Result(), nil
	}
	n.tried = append(n.tried, node)
	if deadline, _ := time.Parse(time.RFC3339, r.Header.Get("Brightrelay-Deadline")); deadline.Sub(now) != 7*time.Second {
		n.t.Errorf("at %s the deadline is %v away", node, deadline.Sub(now))
	}
	if node == "dead" {
		return nil, errors.New("connection refused")
	}
	httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{})
	switch node {
	case "broken":
		return nil, io.ErrUnexpectedEOF
	case "silent":
		<-r.Context().Done()
		return nil, r.Context().Err()
	case "proxy":
		answer.WriteHeader(http.StatusGatewayTimeout)
	case "ok":
		answer.WriteHeader(http.StatusNoContent)
	default:
		answer.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(answer).Encode(map[string]string{"code": node})
	}
	return answer.Result(), nil
}

func TestAChangeGoesFromNodeToNodeAndReturnsOnceNoTryCanStillLand(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		nodes   string
		timeout time.Duration
		tries   int
		took    time.Duration
		want    string
	}{
		{"pending unavailable busy dead ok", time.Hour, 5, 400 * ms, "ok"},
		{"silent ok", time.Hour, 2, 7100 * ms, "ok"},
		{"broken ok", time.Hour, 2, 7000 * ms, "ok"},
		{"proxy ok", time.Hour, 2, 7000 * ms, "ok"},
		{"invalid ok", time.Hour, 1, 0, "invalid"},
		{"pending dead dead dead dead dead dead", time.Hour, 300, 29_950 * ms, "pending"},
		{"broken ok", time.Second, 2, time.Second, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			nodes := &playedNodes{t: t}
			api, _ := client.NewAPI(client.APIConfig{
				URLs: strings.Fields("http://" + strings.ReplaceAll(c.nodes, " ", " http://")), Key: "key", HTTP: &http.Client{Transport: nodes}, Wait: 29_950 * ms,
			})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			defer time.AfterFunc(c.timeout, cancel).Stop()
			began := time.Now()
			err := api.RemoveMember(ctx, "room", "ann")
			if got := map[bool]string{true: "ok", false: codeOf(err)}[err == nil]; got != c.want || len(nodes.tried) != c.tries || time.Since(began) != c.took {
				t.Errorf("at %q it got %v after %v and the tries %q", c.nodes, err, time.Since(began), nodes.tried)
			}
		})
	}
}

func TestVerifyWebhookTakesOnlyWhatTheClusterSent(t *testing.T) {
	ours, err := pki.Generate(t.TempDir())
	theirs, err2 := pki.Generate(t.TempDir())
	if err := errors.Join(err, err2); err != nil {
		t.Fatal(err)
	}
	sent := webhook.Event{Outbox: "room", Number: 1, Type: "member.joined", Timestamp: time.Now(), Data: json.RawMessage(`{"room":"Zoë"}`)}
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		got, err := client.VerifyWebhook(ours.WebhookKeys[0]+"\r\n", r.Header, body)
		if err != nil || got.ID != sent.ID() || got.Type != sent.Type || !got.Timestamp.Equal(sent.Timestamp) || got.Data.Room != "Zoë" {
			t.Errorf("got %+v, %v", got, err)
		}
		for secret, body := range map[string][]byte{theirs.WebhookKeys[0]: body, "": body, ours.WebhookKeys[0]: append(body, ' ')} {
			if _, err := client.VerifyWebhook(secret, r.Header, body); err == nil {
				t.Errorf("%s was taken under %q", body, secret)
			}
		}
	}))
	defer receiver.Close()
	ctx, done := context.WithTimeout(t.Context(), patience)
	defer done()
	sender, err := webhook.New(webhook.Config{URL: receiver.URL, Secrets: ours.WebhookKeys, Done: func(string, uint64) { done() }})
	if err != nil || sender.Offer(sent) != nil {
		t.Fatal(err)
	}
	if sender.Run(ctx); sender.Stats().Delivered != 1 {
		t.Errorf("got %+v", sender.Stats())
	}
}

func TestVerifyWebhookRefusesASecretThatAnyoneCouldGuess(t *testing.T) {
	const secret = "whsec_YQ=="
	signer, _ := standardwebhooks.NewWebhook(secret)
	now, body := time.Now(), []byte("{}")
	signature, _ := signer.Sign("msg_1", now, body)
	header := http.Header{"Webhook-Id": {"msg_1"}, "Webhook-Timestamp": {strconv.FormatInt(now.Unix(), 10)}, "Webhook-Signature": {signature}}
	if _, err := client.VerifyWebhook(secret, header, body); err == nil {
		t.Error("it was taken")
	}
}

func TestAListOfRoomsEndsByNamingTheDamagedOnes(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"rooms": [{"id": "art"}], "unreadable": ["maths"]}`)
	}))
	defer node.Close()
	api, _ := client.NewAPI(client.APIConfig{URLs: []string{node.URL}, Key: "key"})
	var ids string
	var last error
	for room, err := range api.Rooms(t.Context()) {
		ids, last = ids+room.ID, err
	}
	if ids != "art" || last == nil || !strings.Contains(last.Error(), "maths") {
		t.Errorf("got %q, and then %v", ids, last)
	}
}

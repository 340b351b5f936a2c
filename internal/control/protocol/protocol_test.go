package protocol

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"testing"
	"time"
)

func handshake(query, subprotocols string) *http.Request {
	return &http.Request{URL: &url.URL{RawQuery: query}, Header: http.Header{"Sec-Websocket-Protocol": {subprotocols}}}
}

func TestAJoinSurvivesTheHandshake(t *testing.T) {
	want := Join{Token: "a.b-c_d", Client: "client-01", Age: 1500 * time.Millisecond, Tracks: "camera,screen,camera", Features: Features{Adaptive: true, Copies: true}, Seen: Seen{Epoch: 3, Revision: 120, First: true}}
	address, query, _ := strings.Cut(want.URL("https://relay.example.com/"), "?")
	if address != "wss://relay.example.com/v1/signal" {
		t.Errorf("address = %s", address)
	}
	if got, refusal := ParseJoin(handshake(query, strings.Join(want.Subprotocols(), ", "))); refusal != nil || got != want {
		t.Errorf("ParseJoin = %+v, %v", got, refusal)
	}
}

func TestAWrongHandshakeIsToldWhatIsWrong(t *testing.T) {
	const offered = "brightrelay.v1, token.t"
	for _, test := range []struct{ query, subprotocols, want string }{
		{"client=12345678", "brightrelay.v2, token.t", "bad_version: offer the subprotocol brightrelay.v1"},
		{"client=12345678", "brightrelay.v1", "bad_token"},
		{"client=a/b/c/d/e", offered, "bad_message: client"},
		{"client=12345678&tracks=", offered, "bad_message: tracks must list"},
		{"client=12345678&tracks=camera,none", offered, `bad_message: tracks: "none" is not`},
		{"client=12345678&tracks=microphone,microphone", offered, "bad_message: tracks: a microphone has only one"},
		{"client=12345678&tracks=screen,screen,screen", offered, "bad_message: tracks: a screen has at most 2"},
		{"client=12345678&features=red", offered, "bad_message: features"},
		{"client=12345678&seen=3", offered, "bad_message: seen"},
		{"client=12345678&age=1.5", offered, "bad_message: age"},
	} {
		_, refusal := ParseJoin(handshake(test.query, test.subprotocols))
		if refusal == nil || !refusal.Final || !strings.HasPrefix(refusal.Error(), test.want) {
			t.Errorf("%+v: got %v", test, refusal)
		}
	}
}

func TestAHigherEpochOutranksAnyRevision(t *testing.T) {
	old, restored := Route{Epoch: 1, Revision: 900}, Route{Epoch: 2, Revision: 3}
	if !restored.After(old) || old.After(restored) || old.After(old) || !(Route{Epoch: 1, Revision: 901}).After(old) {
		t.Error("routes are not ordered by epoch, then revision")
	}
}

func TestAWrongViewIsToldWhatIsWrong(t *testing.T) {
	for view, want := range map[string]string{
		`{"member":"ann","track":"camera","size":"huge"}`: "off, small or large",
		`{"member":"ann","size":"off"}`:                   `"track"`,
		strings.Repeat("{},", MaxViews) + "{}":            "at most",
	} {
		if _, err := Decode([]byte(`{"type":"view","views":[` + view + `]}`)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.50s: %v", view, err)
		}
	}
}

func TestARosterKeepsTheTracksThatItKnows(t *testing.T) {
	const known = `{"id":"camera","source":"screen","sending":true}`
	m, err := Decode([]byte(`{"type":"roster","people":[{"tracks":[{"id":"whiteboard"},` + known + `]},{}]}`))
	encoded, _ := json.Marshal(m)
	if err != nil || !strings.Contains(string(encoded), `"tracks":[`+known+`]`) || !strings.Contains(string(encoded), `"tracks":[]`) {
		t.Errorf("%s, %v", encoded, err)
	}
}

func FuzzParseJoin(f *testing.F) {
	f.Add("client=12345678&age=5&epoch=2", "brightrelay.v1, token.t")
	f.Fuzz(func(t *testing.T, query, subprotocols string) {
		join, refusal := ParseJoin(handshake(query, subprotocols))
		if refusal == nil && (join.Token == "" || join.Age < 0 || strings.Contains(join.Client, "/")) {
			t.Errorf("accepted %+v", join)
		}
	})
}

func FuzzDecode(f *testing.F) {
	for _, seed := range []string{`{"type":"state","state":{"screen":true}}`, `{"type":"state"}`, `{"type":"new","x":1}`, `null`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := Decode(data)
		if err != nil {
			return
		}
		if m.Type == TypeState && m.State == nil || m.Type == TypeRoute && m.Route == nil {
			t.Fatalf("accepted %+v", m)
		}
		encoded, _ := json.Marshal(m)
		if _, err := Decode(encoded); err != nil {
			t.Errorf("%s does not decode again: %v", encoded, err)
		}
	})
}

func TestOnlyTheFieldsOfAMessagesOwnTypeAreRead(t *testing.T) {
	for text, want := range map[string]Message{
		`{"type":"chat","id":"m-17"}`:                     {Type: "chat"},
		`{"type":"ice_state","state":"on","views":[{}]}`:  {Type: "ice_state"},
		`{"type":"ping","id":1,"room":41,"ID":"x"}`:       {Type: TypePing, ID: 1},
		`{"type":"ping","Type":"leave"}`:                  {Type: TypePing},
		`{"type":"state"}`:                                {Type: TypeState, State: &State{}},
		`{"type":"state","state":null}`:                   {Type: TypeState, State: &State{}},
		`{"type":"error","error":"a client's own error"}`: {Type: TypeError},
	} {
		if got, err := DecodeFromClient([]byte(text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: %+v, %v", text, got, err)
		}
	}
	if _, err := DecodeFromClient([]byte(`{"type":"answer","standbys":[` + strings.Repeat("{},", MaxViews) + `{}]}`)); err == nil {
		t.Error("a client's list has no bound")
	}
}

func TestEveryFieldIsReadForSomeType(t *testing.T) {
	var m Message
	read := map[string]any{"type": nil, "-": nil} // the second is never written
	for _, m.Type = range []Type{
		TypeRoute, TypeWelcome, TypeOffer, TypeRoster, TypePaused, TypeQuality, TypeNeeds, TypeToken, TypeError, TypeState, TypeView, TypeSwitched, TypeValue,
		TypePlayback, TypeScreenLost, TypeCheck,
	} {
		maps.Copy(read, m.fields(false))
	}
	for field := range reflect.TypeOf(m).Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if _, ok := read[name]; !ok {
			t.Errorf("no type is read for %q", name)
		}
	}
}

// A relay of the last release refuses a plain client's features for good, and ignores a parameter that it does not know.
func TestAPlainClientNamesItsFormatsApartFromFeatures(t *testing.T) {
	want := Join{Token: "t", Client: "12345678", Features: Features{RED: true, AV1: true}}
	_, query, _ := strings.Cut(want.URL("http://relay"), "?")
	request := handshake(query, strings.Join(want.Subprotocols(), ", "))
	if got, err := ParseJoin(request); err != nil || got.Features != want.Features || request.URL.Query().Has("features") {
		t.Errorf("%s gave %+v, %v", request.URL, got, err)
	}
}

package gateway_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/client"
)

const offer = `v=0
o=- 1 2 IN IP4 127.0.0.1
s=-
t=0 0
a=group:BUNDLE 0 1
a=ice-ufrag:mine
a=ice-pwd:passwordpasswordpassword
a=fingerprint:sha-256 AB:CD
a=setup:actpass
m=audio 9 UDP/TLS/RTP/SAVPF 111
a=mid:0
a=sendonly
a=rtcp-mux
a=rtpmap:111 opus/48000/2
m=video 9 UDP/TLS/RTP/SAVPF 102
c=IN IP4 0.0.0.0
a=mid:1
a=sendonly
a=rtcp-mux
a=rtpmap:102 H264/90000
a=fmtp:102 packetization-mode=1;profile-level-id=42e01f
`

func TestWHIPSaysAtOnceWhatIsWrong(t *testing.T) {
	t.Parallel()
	s := newSchool(t, 1).withGateway(t, "--max-programs=4")
	s.newRoom(t, "maths")
	origin := "http" + strings.TrimSuffix(strings.TrimPrefix(s.url, "ws"), "/v1/audio")
	call := func(method, path, token, kind, body string, status int, words string) (location string) {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), method, origin+path, strings.NewReader(body))
		must(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/" + kind}}
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		defer response.Body.Close()
		if said, _ := io.ReadAll(response.Body); response.StatusCode != status || !strings.Contains(string(said), words) {
			t.Errorf("%s %s: %s %s, want %d %s", method, path, response.Status, said, status, words)
		}
		return response.Header.Get("Location")
	}
	ann, present := s.token(t, "maths", "ann"), s.join(t, "maths", "ann")
	for _, bad := range []struct {
		old, changed string
		status       int
		words        string
	}{
		{offer, "", 400, "not an SDP offer"},
		{offer, "{}", 400, "not an SDP offer"},
		{"s=-", "s=" + strings.Repeat("x", 32<<10), 400, "32 KiB"},
		{"H264", "H265", 422, "VP8 or H.264"},
		{"opus", "PCMU", 422, "must be Opus"},
		{"opus/48000", "opus/8000", 422, "clock rate must be 48000"},
		{"H264/90000", "H264/1000", 422, "clock rate must be 90000"},
		{"m=video 9", "m=video 0", 422, "port 0"},
		{"42e01f", "f4001f", 422, "4:2:0"},
		{"0.0.0.0\n", "0.0.0.0\nb=AS:6000\n", 422, "4 Mbit/s"},
		{"sendonly", "recvonly", 422, "only publishes"},
		{"a=fingerprint", "a=other", 422, "fingerprint"},
		{"a=group", "a=other", 422, "BUNDLE"},
		{"102", "111", 422, "payload types"},
		{"m=audio", "m=application", 422, "audio and video"},
	} {
		call("POST", "/v1/whip", ann, "sdp", strings.ReplaceAll(offer, bad.old, bad.changed), bad.status, bad.words)
	}
	call("POST", "/v1/whip", ann, "json", offer, 415, "application/sdp")
	call("POST", "/v1/whip?source=face", ann, "sdp", offer, 400, "camera or screen")
	call("POST", "/v1/whip", "", "sdp", offer, 401, "Bearer TOKEN")
	call("POST", "/v1/whip", ann+"x", "sdp", offer, 401, "bad_token")
	call("POST", "/v1/whip?source=screen", s.token(t, "maths", "aide"), "sdp", offer, 403, "may not publish")
	present.send(`{"type": "clear"}`)
	present.told("cleared") // none of that has replaced her

	// As an editor on Windows saves it.
	session := call("POST", "/v1/whip", s.token(t, "maths", "tom"), "sdp; charset=utf-8", strings.ReplaceAll(offer, "\n", "\r\n")+"\r\n", 201, "a=rtpmap:102 H264/90000")
	present.told(`"member":"tom"`)
	call("POST", "/v1/whip", s.token(t, "maths", "aide"), "sdp", offer, 503, "gateway_full")
	call("PATCH", session, "", "trickle-ice-sdpfrag", "a=ice-ufrag:mine\r\na=end-of-candidates\r\n", 204, "")
	call("PATCH", session, "", "trickle-ice-sdpfrag", "a=ice-ufrag:next\r\n", 422, "ICE restarts")
	call("OPTIONS", session, "", "", "", 204, "")
	call("DELETE", session+"x", "", "", "", 404, "no_session")
	call("DELETE", session, "", "", "", 200, "")
	present.told(`"people":[{"member":"ann"`, `"waiting":false}]`)

	must(t, s.RemoveMember(t.Context(), "maths", "ann"))
	present.ends(string(client.CodeRemoved), "")
	call("POST", "/v1/whip", ann, "sdp", offer, 403, "removed")
}

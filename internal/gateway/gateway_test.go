package gateway_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/timed"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

func TestPrograms(t *testing.T) {
	s := newSchool(t, 1).withGateway(t, "--max-programs=50")
	for name, test := range map[string]func(t *testing.T, s *school, room string){
		"talk": talk, "obey": obey, "err": makeMistakes, "limits": meetLimits, "slow": stopReading,
		"unread": leaveAMessageUnread, "abandoned": abandonADial, "pieces": speakInOddPieces, "goodbye": sayGoodbye, "origin": sendAnOrigin,
		"greeting": greetTooSoon,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.newRoom(t, name)
			test(t, s, name)
		})
	}
}

func talk(t *testing.T, s *school, room string) {
	ann, aide := s.join(t, room, "ann"), dial(t, s.url+"?rate=24000", s.token(t, room, "aide"), nil)
	aide.told(`"type":"people"`, `{"member":"ann","name":"Ann","role":"student","muted":false,"waiting":false}`)
	ann.told(`"member":"aide","name":"","role":"assistant"`)

	ann.say(tone(300, 100, 16_000))
	aide.say(tone(600, 100, 24_000))
	fromAnn, fromAide := aide.hears("ann"), ann.hears("aide")
	if pitchOf(fromAnn) != 300 || pitchOf(fromAide) != 600 || len(fromAnn[0].samples) != 480 || fromAnn[0].Source != "microphone" {
		t.Errorf("they hear %d and %d Hz, in frames like %+v", pitchOf(fromAnn), pitchOf(fromAide), fromAnn[0])
	}
	if last := fromAnn[len(fromAnn)-1]; last.Captured > last.arrived.UnixMilli() || last.Captured < fromAnn[0].Captured+300 {
		t.Errorf("half a second was captured from %d to %d, and came by %d", fromAnn[0].Captured, last.Captured, last.arrived.UnixMilli())
	}
	aide.send(`{"type": "clear"}`)
	aide.told(`"type":"cleared"`, `"dropped_ms":`)
	ann.await("a second of silence", func() bool {
		return len(ann.sounds) > 50 && len(ann.loudSince("aide", ann.sounds[len(ann.sounds)-50].arrived)) == 0
	})
	aide.say(tone(600, 0.1, 24_000))
	aide.told(`"type":"spoken"`)

	aide.send(`{"type": "send", "id": 7, "topic": "captions", "text": "Zoë 猫"}`)
	ann.told(`{"from":"aide","text":"Zoë 猫","topic":"captions","type":"message"}`)
	aide.told(`{"id":7,"type":"sent"}`)
	ann.send(`{"type": "send", "to": ["aide", "zoe"], "data": "AP8="}`)
	aide.told(`"data":"AP8="`, `"from":"ann"`)
	ann.told(`"type":"sent"`, `"code":"undelivered"`, `"members":["zoe"]`)

	attendance, err := s.Attendance(t.Context(), room)
	must(t, err)
	for _, m := range attendance.Members {
		if (m.Seconds == 0) != (m.Role == client.Assistant) {
			t.Errorf("the attendance has %+v", m)
		}
	}
}

func obey(t *testing.T, s *school, room string) {
	ann, aide := s.join(t, room, "ann"), s.join(t, room, "aide")
	ann.say(tone(300, 100, 16_000))
	permit := func(p client.Permissions) {
		_, err := s.SetPermissions(t.Context(), room, "aide", p)
		must(t, err)
	}
	free := client.Permissions{MayPublish: []client.Source{client.Microphone}, Waiting: new(false)}
	for _, bar := range []client.Permissions{{MayPublish: []client.Source{}}, {Waiting: new(true)}} {
		aide.say(tone(600, 100, 16_000))
		ann.hears("aide")
		permit(bar)
		aide.told(`"type":"cleared"`)
		time.Sleep(time.Second) // for what was on its way
		barred := time.Now()
		aide.say(tone(900, 100, 16_000))
		aide.told(`"type":"spoken"`)
		if said, heard := ann.heard("aide", barred), aide.heard("ann", barred); len(said) > 0 || bar.Waiting != nil && len(heard) > 0 {
			t.Errorf("under %+v it said %d frames, and heard %d", bar, len(said), len(heard))
		}
		permit(free)
		aide.told(`"role":"assistant","muted":false,"waiting":false`)
		aide.hears("ann")
		if said := ann.heard("aide", barred); len(said) > 0 {
			t.Errorf("after %+v, %d old frames of %d Hz were spoken", bar, len(said), pitchOf(said))
		}
	}
	aide.say(tone(600, 100, 16_000))
	ann.hears("aide")
	token := s.token(t, room, "aide")
	must(t, s.RemoveMember(t.Context(), room, "aide"))
	aide.ends("removed", `"final":true`)
	dial(t, s.url, token, nil).ends("removed", "")
}

func makeMistakes(t *testing.T, s *school, room string) {
	tom, ann, token := s.join(t, room, "tom"), s.join(t, room, "ann"), s.token(t, room, "aide")
	tom.say(tone(300, 100, 16_000))
	for _, bad := range []string{"", "not a token", "a.b.c", token[:len(token)-4] + "AAAA", s.Keys.APIKeys[0]} {
		dial(t, s.url, bad, nil).ends("bad_token", `"final":true`)
	}
	for _, query := range []string{"?rate=44100", "?rate=", "?rate=16000&rate=8000", "?sample_rate=24000"} {
		dial(t, s.url+query, token, nil).ends("bad_rate", "rate")
	}
	for _, mistake := range []struct {
		code, words string
		make        func(*program)
	}{
		{"bad_frame", "WAV", func(p *program) { p.say([]byte("RIFF....WAVEfmt ")) }},
		{"bad_frame", "120 s", func(p *program) { p.say(make([]byte, 121*32_000)) }},
		{"bad_frame", "JSON", func(p *program) { p.send("clear") }},
		{"bad_frame", "stop", func(p *program) { p.send(`{"type": "stop"}`) }},
		{"bad_frame", "recipients", func(p *program) { p.send(`{"type": "send", "recipients": ["ann"], "text": "secret"}`) }},
		{"bad_frame", "either text", func(p *program) { p.send(`{"type": "send"}`) }},
		{"backlog", "120 s", func(p *program) { p.say(make([]byte, 100*32_000)); p.say(make([]byte, 100*32_000)) }},
		{"too_fast", "1 MiB", func(p *program) {
			for range 40 {
				p.say(make([]byte, 2<<20))
				p.send(`{"type": "clear"}`)
			}
		}},
		{"replaced", "", func(*program) { s.join(t, room, "aide") }},
	} {
		aide := s.join(t, room, "aide")
		mistake.make(aide)
		aide.ends(mistake.code, mistake.words)
	}
	ann.hears("tom")
}

// stopReading sees a program that answers no ping leave the lesson.
func stopReading(t *testing.T, s *school, room string) {
	ann, aide := s.join(t, room, "ann"), s.join(t, room, "aide")
	ann.told(`"member":"aide"`)
	aide.mu.Lock() // its reader stops at the next frame
	defer aide.mu.Unlock()
	ann.send(`{"type": "send", "text": "Are you there?"}`)
	ann.told(`"people":[{"member":"ann","name":"Ann","role":"student","muted":false,"waiting":false}]`)
}

// meetLimits has a gateway of its own, with TLS.
func meetLimits(t *testing.T, s *school, room string) {
	keys := filepath.Join(t.TempDir(), "keys")
	_, err := pki.Generate(keys, "127.0.0.1")
	must(t, err)
	authority, err := os.ReadFile(filepath.Join(keys, pki.CAFile))
	must(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	secure := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	get := func(url string) (int, string) {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
		response, err := secure.Do(request)
		must(t, err)
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return response.StatusCode, string(body)
	}
	private, err := harness.ReservePort()
	must(t, err)
	s = s.withGateway(t, "--max-programs=1", "--metrics-listen", private.String(),
		"--tls-cert", filepath.Join(keys, pki.ServerCertFile), "--tls-key", filepath.Join(keys, pki.ServerKeyFile))

	dial(t, s.url, "a.b.c", secure).ends("bad_token", "")
	aide := dial(t, s.url, s.token(t, room, "aide"), secure)
	aide.told(`"type":"joined"`)
	dial(t, s.url, s.token(t, room, "ann"), secure).ends("gateway_full", `"final":false`)
	if status, _ := get(strings.NewReplacer("wss", "https", "v1/audio", "readyz").Replace(s.url)); status != http.StatusServiceUnavailable {
		t.Errorf("a full gateway's readiness is %d", status)
	}

	_, metrics := get("http://" + private.String() + "/metrics")
	manual, err := os.ReadFile("../../docs/assistants.md")
	must(t, err)
	names := regexp.MustCompile(`# TYPE brightrelay_gateway_(\w+)`).FindAllStringSubmatch(metrics, -1)
	for _, name := range names {
		if !strings.Contains(string(manual), "`"+name[1]+"`") {
			t.Errorf("the manual lacks the metric %s", name[1])
		}
	}
	if !strings.Contains(metrics, "brightrelay_gateway_programs 1\n") || !strings.Contains(metrics, `ends_total{code="gateway_full"} 1`) {
		t.Errorf("the metrics are\n%s", metrics)
	}
	aide.send("goodbye")
	aide.ends("bad_frame", "")
	aide = dial(t, s.url, s.token(t, room, "aide"), secure) // its place is free again
	aide.told(`"type":"joined"`)
	s.gateway.Stop()
	aide.ends("unavailable", `"final":false`)
}

// No stall excuses a wrong sum, as one does a misheard word.
func TestTheExampleMultiplies(t *testing.T) {
	archivetest.Need(t, "pocketsphinx_continuous") // which is installed with the example's library
	ask := exec.CommandContext(t.Context(), "/usr/bin/python3", "-Bc", `import assistant; print(assistant.answer("what is nine times five"))`)
	ask.Dir = "../../examples/assistant"
	if answer, err := ask.CombinedOutput(); string(answer) != "The answer is 45.\n" {
		t.Errorf("it says %q: %v", answer, err)
	}
}

// It asks in a synthetic voice, and has the same recognizer read the answer. A stall puts a gap into either, which is misheard.
func TestTheExampleAnswersAQuestion(t *testing.T) {
	timed.Test(t)
	const room = "example"
	s := newSchool(t, 1).withGateway(t)
	s.newRoom(t, room)
	for _, program := range []string{"flite", "pocketsphinx_continuous"} {
		archivetest.Need(t, program)
	}
	question, err := exec.CommandContext(t.Context(), "flite", "-voice", "awb", "-t", "What is nine times five?", "-o", "/dev/stdout").Output()
	must(t, err)
	ann := s.join(t, room, "ann")
	example := exec.CommandContext(t.Context(), "../../examples/assistant/assistant.py", s.url)
	example.Env, example.Stderr = append(os.Environ(), "TOKEN="+s.token(t, room, "aide")), t.Output()
	must(t, example.Start())
	t.Cleanup(func() { _ = example.Wait() }) // it is killed
	ann.told(`"member":"aide"`)
	ann.say(append(make([]byte, 64_000), question[44:]...))
	if caption := ann.told(`"from":"aide"`, `"topic":"chat"`, "ann: "); !strings.Contains(caption, "nine times five") {
		timed.Missed(t, "the caption is %s", caption)
		return
	}

	recognizer := exec.CommandContext(t.Context(), "pocketsphinx_continuous", "-infile", "/dev/stdin", "-logfn", "/dev/null")
	ann.await("the whole answer", func() bool {
		loud := ann.loudSince("aide", time.Time{})
		if len(loud) == 0 || time.Since(loud[len(loud)-1].arrived) < time.Second {
			return false
		}
		recognizer.Stdin = pcmOf(ann.sounds)
		return true
	})
	words, err := recognizer.Output()
	if must(t, err); !strings.Contains(string(words), "forty five") {
		timed.Missed(t, "the answer is %q", words)
	}

	// No pause ends the turn of one who mutes at once.
	ann.say(question[44:])
	ann.told(`"type":"spoken"`)
	_, err = s.SetPermissions(t.Context(), room, "ann", client.Permissions{MayPublish: []client.Source{}})
	must(t, err)
	ann.told(`"from":"aide"`, `"topic":"chat"`, "ann: ")
}

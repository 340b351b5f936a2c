package transport

import (
	"cmp"
	"net/netip"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/track"
)

var (
	sampleOffer = &Offer{
		Version: 3, ICE: Credentials{"relay", "password"}, Fingerprint: "sha-256 AB:CD",
		Candidates: []netip.AddrPort{addr(4000), netip.MustParseAddrPort("127.0.0.1:4000")},
		Publish:    []track.Codec{track.Opus, track.VP8, track.VP8},
		Slots: []Slot{
			{Codec: track.VP8, StreamID: "ana", CNAME: "0000000b", Encoding: track.Encoding{SSRC: 12, RTX: 13}},
			{Codec: track.VP8},
			{Codec: track.Opus, StreamID: "ben", CNAME: "ffffffff", Encoding: track.Encoding{SSRC: 4294967295}},
		},
	}
	sampleAnswer = &Answer{
		ICE: Credentials{"client", "secret"}, Fingerprint: "sha-256 01:EF",
		Sent: []track.Encoding{{SSRC: 21}, {}, {SSRC: 22, RTX: 23}},
	}
)

func TestOfferSurvivesWritingAndReading(t *testing.T) {
	if got, err := ParseOffer(sampleOffer.Marshal()); err != nil || !reflect.DeepEqual(got, sampleOffer) {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestAnswersAsClientsWriteThem(t *testing.T) {
	for name, edit := range map[string]*strings.Replacer{
		"unchanged":           strings.NewReplacer(),
		"bare line feeds":     strings.NewReplacer("\r\n", "\n"),
		"other case":          strings.NewReplacer("sha-256 01:EF", "SHA-256 01:ef"),
		"default role":        strings.NewReplacer("a=setup:passive\r\n", ""),
		"offer's role copied": strings.NewReplacer("a=rtcp-mux\r\n", "a=rtcp-mux\r\na=setup:active\r\n"),
		"weak hash first":     strings.NewReplacer("a=fingerprint:", "a=fingerprint:sha-1 99:99\r\na=fingerprint:"),
		"RTX listed first":    strings.NewReplacer("ssrc:22", "ssrc:23", "ssrc:23", "ssrc:22"),
	} {
		if got, err := ParseAnswer(edit.Replace(sampleAnswer.Marshal(sampleOffer)), sampleOffer); err != nil || !reflect.DeepEqual(got, sampleAnswer) {
			t.Errorf("%s: %+v, %v", name, got, err)
		}
	}
}

func TestAnswerMayDeclineTransportNumbersOnAudio(t *testing.T) {
	text := strings.Replace(sampleAnswer.Marshal(sampleOffer), transportSeqURI+"\r\na=extmap:1 ", "urn:other\r\na=extmap:1 ", 1)
	if got, err := ParseAnswer(text, sampleOffer); err != nil || !got.UnreportedAudio {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestAnswerMayDeclineStreamsAndReducedSize(t *testing.T) {
	sections := strings.Split(sampleAnswer.Marshal(sampleOffer), "m=")
	const firstSlotsVideo = 4
	for _, edit := range [][2]string{{"recvonly", "inactive"}, {"video 9", "video 0"}, {"SAVPF 96", "SAVPF 100"}} {
		edited := slices.Clone(sections)
		edited[firstSlotsVideo] = strings.Replace(edited[firstSlotsVideo], edit[0], edit[1], 1)
		if got, err := ParseAnswer(strings.Join(edited, "m="), sampleOffer); err != nil || !slices.Equal(got.Declined, []uint32{12}) {
			t.Errorf("%s: %+v, %v", edit[1], got, err)
		}
	}
	text := strings.ReplaceAll(sampleAnswer.Marshal(sampleOffer), "a=rtcp-rsize\r\n", "")
	if got, err := ParseAnswer(text, sampleOffer); err != nil || !got.CompoundRTCP {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestCertificateMayMatchAnyFingerprintOfTheBestHash(t *testing.T) {
	certificate := []byte("a certificate")
	strong, _ := digestOf(certificate, "sha-512")
	weak, _ := digestOf(certificate, "sha-256")
	for lines, want := range map[string]bool{
		"sha-256 00,sha-512 00,sha-512 " + strong: true,
		"sha-512 00,sha-256 " + weak:              false,
	} {
		if got, err := parseFingerprints(strings.Split(lines, ",")); err != nil || got.matches(certificate) != want {
			t.Errorf("%.30s: want %v, %v", lines, want, err)
		}
	}
}

func TestOfferKeepsItsDTLSIdentifierAndNamesPublishersAsRTCPDoes(t *testing.T) {
	later := *sampleOffer
	later.Version, later.Slots = 4, nil
	id := regexp.MustCompile(`a=tls-id:\w{20,255}\r\n`).FindString(later.Marshal())
	for _, want := range []string{cmp.Or(id, "a=tls-id"), "a=ice-options:ice2", "a=end-of-candidates", "a=ssrc:13 cname:0000000b"} {
		if !strings.Contains(sampleOffer.Marshal(), want) {
			t.Errorf("the offer lacks %s", want)
		}
	}
}

func TestBadAnswerIsRefusedWithItsCause(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"v=0", "hello", "SDP answer"},
		{"setup:passive", "setup:active", "a=setup:passive"},
		{"a=setup", "a=ice-lite\r\na=setup", "full ICE"},
		{"m=audio 9", "m=audio 0", "mid 0"},
		{"group:BUNDLE", "group:LS", "BUNDLE"},
		{"a=rtcp-mux", "a=other", "rtcp-mux"},
		{"sha-256", "sha-1", "fingerprint"},
		{"a=ice-pwd", "a=other", "ice-pwd"},
		{"m=audio", "m=video", "m-line 0 is not audio"},
		{"SAVPF 111", "SAVPF 100", "payload type 111"},
		{"ssrc:21", "ssrc:4294967296", "bad SSRC"},
		{"a=ssrc:21", "a=other:21", "needs one a=ssrc"},
		{"a=ssrc:23", "a=ssrc:24", "simulcast"},
	} {
		_, err := ParseAnswer(strings.Replace(sampleAnswer.Marshal(sampleOffer), c.old, c.new, 1), sampleOffer)
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: %v", c.new, err)
		}
	}
	if _, err := ParseAnswer(sampleAnswer.Marshal(sampleOffer), &Offer{Publish: sampleOffer.Publish}); err == nil {
		t.Error("an answer to another offer was accepted")
	}
}

func FuzzSDP(f *testing.F) {
	f.Add(sampleOffer.Marshal())
	f.Add(sampleAnswer.Marshal(sampleOffer))
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = ParseOffer(text)
		if answer, err := ParseAnswer(text, sampleOffer); err == nil && answer.Sent[1].RTX != 0 && answer.Sent[1].SSRC == 0 {
			t.Errorf("RTX without video: %+v", answer)
		}
	})
}

// Audio has no RTX, so a resend has its first SRTP index, and must have its first bytes. A level and a capture time are written once.
func TestPublishedAudioHasNoExtensionThatAResendWouldChange(t *testing.T) {
	sections := strings.Split(sampleOffer.Marshal(), "m=")
	audio, video := sections[1], sections[2]
	if strings.Count(audio, "a=extmap:") != 2 || !strings.Contains(audio, audioLevelURI) || !strings.Contains(audio, captureTimeURI) || !strings.Contains(video, absSendTimeURI) {
		t.Errorf("the offer has\n%s%s", audio, video)
	}
}

func TestEachMLineSaysWhoStartsDTLS(t *testing.T) {
	for section := range strings.SplitSeq(sampleOffer.Marshal(), "m=") {
		if !strings.Contains(section, "a=setup:active\r\n") {
			t.Errorf("no a=setup in %s", section)
		}
	}
}

package api

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestMetadataIsMeasuredWithoutNeedlessEscapes(t *testing.T) {
	for given, want := range map[string]string{
		`{"\u003cb\u003e": "Zo\u00eb \u0026 \ud83d\udc31\/"}`: `{"<b>":"Zoë & 🐱/"}`,
		`{"z": "\"\\u003c\n", "a": [1.50, "\ud800"]}`:         `{"z":"\"\\u003c\n","a":[1.50,"\ud800"]}`,
		"{\"a\": \"\u2028\u2029\"}":                           "{\"a\":\"\u2028\u2029\"}",
		`{"a": "\u2028\u0022\u000a\u0001\u005c"}`:             "{\"a\":\"\u2028" + `\"\n\u0001\\"}`,
		`{"a": "\ufffd\ud800\u003c"}`:                         `{"a":"\ufffd\ud800<"}`,
	} {
		var record room.Room
		if applyMetadata([]byte(given), &record); record.Metadata != want {
			t.Errorf("%s is stored as %s, want %s", given, record.Metadata, want)
		}
	}
}

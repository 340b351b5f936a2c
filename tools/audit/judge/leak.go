package judge

import (
	"bytes"
	"regexp"
)

// A token is a JWT, whose first two parts are JSON objects in base64.
var tokenPattern = regexp.MustCompile(`eyJ[\w-]+\.eyJ`)

// Leak names what a log holds that it must not, or returns nothing.
func Leak(log []byte, name, apiKey string) string {
	switch {
	case tokenPattern.Match(log):
		return "a token"
	case bytes.Contains(log, []byte(name)):
		return "a display name"
	case bytes.Contains(log, []byte(apiKey)):
		return "the API key"
	}
	return ""
}

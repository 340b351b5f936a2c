package web_test

import (
	"regexp"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

// Behind a balancer, each further request may reach a node of another release.
func TestTheSDKLoadsNoModuleThatAnotherReleaseHasTooUnderThatName(t *testing.T) {
	knownbug.Expect(t, "sdk-through-a-balancer", func(t testing.TB) {
		if imported := regexp.MustCompile(`from "\./[a-z-]+\.js"`).FindString(get("/sdk/index.js").Body.String()); imported != "" {
			t.Error("it imports", imported)
		}
	})
}

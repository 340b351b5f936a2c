package transport

import (
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestAPublisherCanSayThatItsPictureIsInFullRange(t *testing.T) {
	knownbug.Expect(t, "board-loses-light-greys", func(t testing.TB) {
		if !strings.Contains(sampleOffer.Marshal(), "rtp-hdrext/color-space") {
			t.Error("the offer lacks the extension that says so")
		}
	})
}

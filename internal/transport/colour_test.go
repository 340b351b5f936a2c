package transport

import (
	"strings"
	"testing"
)

func TestAPublisherCanSayThatItsPictureIsInFullRange(t *testing.T) {
	for _, section := range strings.Split(sampleOffer.Marshal(), "\nm=")[1:] {
		if says := strings.Contains(section, "a=extmap:9 "+colorSpaceURI); says != strings.HasPrefix(section, "video") {
			t.Errorf("the extension that says so is offered: %v, in %s", says, section)
		}
	}
}

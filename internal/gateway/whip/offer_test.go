package whip

import "testing"

// GStreamer writes its second m-line so.
func TestABundledLineNeedsNoPort(t *testing.T) {
	offer, err := ParseOffer(`v=0
o=- 1 1 IN IP4 0.0.0.0
s=-
t=0 0
a=group:BUNDLE 0 1
a=ice-ufrag:mine
a=ice-pwd:passwordpasswordpassword
a=fingerprint:sha-256 AB:CD
a=setup:actpass
m=audio 9 UDP/TLS/RTP/SAVPF 111
a=mid:0
a=rtcp-mux
a=rtpmap:111 OPUS/48000/2
m=video 0 UDP/TLS/RTP/SAVPF 96
a=mid:1
a=bundle-only
a=rtcp-mux
a=rtpmap:96 VP8/90000`)
	if err != nil || offer.Video() == "" {
		t.Fatal(offer, err)
	}
}

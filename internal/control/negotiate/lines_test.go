package negotiate

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

var update = flag.Bool("update", false, "write testdata/lines.jsonl")

func TestAStreamIsSentOnlyOnceItsLinesAreApplied(t *testing.T) {
	r := &rig{T: t}
	ann := r.enterWith("ann", protocol.Features{Channel: true})
	bob := r.enter("bob", everything)
	version, lines := ann.Lines(class)
	if len(lines) != 3 || ann.LinesSuffice() || ann.Applied(version-1, nil) || ann.Applied(version+1, nil) || ann.gets(bob, 0) != "" {
		t.Fatalf("before the reply to %+v, Ann gets %v", lines, ann.Views(nil))
	}
	if !ann.Applied(version, []uint32{bob.answer.Sent[1].SSRC}) || ann.gets(bob, 0) == "" || ann.gets(bob, 1) != "" || ann.OfferDue(class) {
		t.Errorf("after a reply that declines the camera, Ann gets %v", ann.Views(nil))
	}
}

func TestLinesNeverStandInForAWholeOffer(t *testing.T) {
	r := &rig{T: t}
	features := chromium
	features.Channel = true
	ann, bob := r.enterWith("ann", features), r.enterWith("bob", chromium)
	if !ann.LinesSuffice() || bob.LinesSuffice() {
		t.Error("lines need a channel, and no more")
	}
	if r.room.Allow(Formats{RED: true}); ann.LinesSuffice() {
		t.Error("lines would change the formats")
	}
	if ann.take(class); ann.Applied(ann.last.Version, nil) {
		t.Error("a whole offer needed no answer")
	}
}

// TestTheVectorsOfLines keeps those that web/test/lines.test.js plays: from a first offer and lines, the SDK must write the relay's own offers.
func TestTheVectorsOfLines(t *testing.T) {
	var vectors bytes.Buffer
	out := json.NewEncoder(&vectors)
	for _, features := range []protocol.Features{{RED: true, Copies: true, Reports: true, AV1: true, AV1Camera: true}, {StripsRED: true}} {
		r := &rig{T: t}
		r.room.Allow(Formats{RED: true, AV1: true})
		features.Channel = true
		members := []string{"ann", "bob", "cat $& 猫"}
		ann := r.join(Config{Member: "ann", Layout: everything, Features: features})
		ann.last.ICE = transport.Credentials{Ufrag: "ufrag", Password: "passwordpasswordpassword"}
		ann.agree(members)
		_ = out.Encode(map[string]any{"offer": ann.message})
		var bob, cat *client
		for _, change := range []func(){
			func() { bob = r.enterWith("bob", chromium) },
			func() { cat = r.enter(members[2], track.Plain) },
			func() { bob.SetScreen(Sending) },
			func() { bob.Leave(); bob = r.enterWith("bob", chromium) },
			func() { cat.Leave() },
			func() { bob.Leave(); r.enter(members[2], everything) },
		} {
			change()
			version, lines := ann.Lines(members)
			ann.Applied(version, nil)
			whole := ann.Party.message()
			_ = out.Encode(map[string]any{"lines": lines, "sha256": fmt.Sprintf("%x", sha256.Sum256([]byte(whole.SDP))), "tracks": whole.Tracks})
		}
	}
	const path = "testdata/lines.jsonl"
	if *update {
		_ = os.WriteFile(path, vectors.Bytes(), 0o600) // the comparison shows a failure
	}
	if stored, err := os.ReadFile(path); !bytes.Equal(stored, vectors.Bytes()) {
		t.Errorf("offers have changed (%v): run this test with -update, and then web/test/lines.test.js", err)
	}
}

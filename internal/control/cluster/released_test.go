package cluster

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/egress/report"
	"github.com/brightbay/brightrelay/internal/media/bottleneck"
)

// Each file in testdata has one release's calls between nodes, as its own code wrote them: first some from a running cluster,
// and then one of each kind with every field set. A "copy" is a report.Copy in gob, and its reply is the same value in JSON.

type releasedCall struct {
	Path           string
	Request, Reply json.RawMessage
}

// unread has the keys that this release passes over. None may be used again.
var unread = []string{keeperPath + "/from", keeperPath + "/started"}

func TestEveryCallOfEarlierReleasesIsReadWhole(t *testing.T) {
	var c *Cluster
	replays := map[string]func(releasedCall) error{
		tellPath: replay(c.onTell), mirrorPath: replay(c.onMirror), remirrorPath: replay(c.onRemirror), knockPath: replay(c.onKnock),
		reachPath: replay(c.onReach), signPath: replay(c.onSigning), staysPath: replay(c.onStays), keeperPath: replay(c.onKeeper),
		linksPath: replayLinks, mirrorProtocol: replayStream, "copy": replayCopy,
	}
	files, _ := filepath.Glob("testdata/calls-*.jsonl")
	replayed := map[string]bool{}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for line := range bytes.Lines(text) {
			var call releasedCall
			if err = json.Unmarshal(line, &call); err == nil {
				replayed[call.Path], err = true, replays[call.Path](call)
			}
			if err != nil {
				t.Errorf("%s: %v", file, err)
			}
		}
	}
	if len(files) < 2 || len(replayed) < len(replays) {
		t.Errorf("%q have only %v", files, replayed)
	}
}

func replay[Request, Reply any](func(Request) (Reply, error)) func(releasedCall) error {
	return func(call releasedCall) error {
		return errors.Join(readsWhole[Request](call.Path, call.Request, json.Unmarshal, json.Marshal), readsWhole[Reply](call.Path, call.Reply, json.Unmarshal, json.Marshal))
	}
}

// readsWhole writes a value again, which must give back all that it had.
func readsWhole[T any](path string, data []byte, decode func([]byte, any) error, encode func(any) ([]byte, error)) error {
	var value T
	var had, has any
	if err := errors.Join(decode(data, &value), decode(data, &had)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	again, err := encode(&value)
	return errors.Join(err, decode(again, &has), lost(path, had, has))
}

func lost(path string, had, has any) (err error) {
	switch before, after := reflect.ValueOf(had), reflect.ValueOf(has); {
	case had == nil || before.IsZero() || slices.Contains(unread, path) || reflect.DeepEqual(had, has):
	case before.Kind() == reflect.Map && after.Kind() == reflect.Map:
		for key, value := range before.Seq2() {
			var kept any
			if found := after.MapIndex(key); found.IsValid() {
				kept = found.Interface()
			}
			err = errors.Join(err, lost(fmt.Sprint(path, "/", key), value.Interface(), kept))
		}
	case before.Kind() == reflect.Slice && after.Kind() == reflect.Slice && before.Len() == after.Len():
		for i := range before.Len() {
			err = errors.Join(err, lost(path, before.Index(i).Interface(), after.Index(i).Interface()))
		}
	default:
		err = fmt.Errorf("%s was %v, and is %v", path, had, has)
	}
	return err
}

func replayStream(call releasedCall) error {
	var request, reply []byte
	err := errors.Join(json.Unmarshal(call.Request, &request), json.Unmarshal(call.Reply, &reply))
	return errors.Join(err, readsWhole[streamedMirror](call.Path, request, fromCBOR.Unmarshal, toCBOR.Marshal), readsWhole[streamedReply](call.Path, reply, fromCBOR.Unmarshal, toCBOR.Marshal))
}

func replayLinks(call releasedCall) error {
	var asked linksCall
	var reply []byte
	var reports bottleneck.Reports
	var verdicts bottleneck.Verdicts
	if err := errors.Join(json.Unmarshal(call.Request, &asked), json.Unmarshal(call.Reply, &reply), reports.UnmarshalBinary(asked.Reports), verdicts.UnmarshalBinary(reply)); err != nil {
		return err
	}
	reportsAgain, _ := reports.MarshalBinary()
	verdictsAgain, _ := verdicts.MarshalBinary()
	return errors.Join(lost(call.Path, asked.Reports, reportsAgain), lost(call.Path, reply, verdictsAgain))
}

func replayCopy(call releasedCall) error {
	var data []byte
	var copied report.Copy
	var had, has any
	if err := errors.Join(json.Unmarshal(call.Request, &data), gob.NewDecoder(bytes.NewReader(data)).Decode(&copied)); err != nil {
		return err
	}
	again, err := json.Marshal(copied)
	return errors.Join(err, json.Unmarshal(call.Reply, &had), json.Unmarshal(again, &has), lost(call.Path, had, has))
}

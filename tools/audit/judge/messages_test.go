package judge

import (
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

func TestEachLostRepeatedOrForbiddenMessageFails(t *testing.T) {
	type ends struct {
		*record.Record
		from, to *record.Correspondent
	}
	change := func(key string, value record.Value, at int) record.Write {
		return record.Write{Room: "r", Key: key, Value: value, Began: span(at, at).From, Acked: span(at, at).To}
	}
	violations := func(spoil func(ends)) int {
		from, to := record.Person{Room: "r", Member: "a", Since: 5 * ms}, record.Person{Room: "r", Member: "b", Since: 5 * ms}
		r := &record.Record{MessagesDue: true, Correspondents: []record.Correspondent{{Person: from}, {Person: to}}}
		r.Writes = []record.Write{change("a", record.Value{Name: "A"}, 1), change("b", record.Value{Name: "B"}, 1)}
		e := ends{r, &r.Correspondents[0], &r.Correspondents[1]}
		e.from.Reached, e.to.Reached = []record.Span{span(10, 900)}, []record.Span{span(10, 900)}
		for n := range 3 {
			way := span(100+100*n, 150+100*n)
			e.from.Posts = append(e.from.Posts, record.Post{Span: way})
			e.to.Letters = append(e.to.Letters, record.Letter{At: way.To, From: "a", Sender: from, Number: n})
		}
		spoil(e)
		judged := &trial{Record: r}
		judged.indexWrites()
		return judged.messages().Violations
	}
	waiting := record.Value{Limits: record.Limits{Waiting: true}}
	torn := func(e ends) {
		e.to.Letters, e.to.Epochs, e.from.Epochs = e.to.Letters[:1], map[uint64]record.Time{1: 10 * ms}, map[uint64]record.Time{2: 160 * ms}
	}
	// handOver gives one message to a later device instead.
	handOver := func(member string, number int) func(ends) {
		return func(e ends) {
			other := record.Correspondent{Person: record.Person{Room: "r", Member: member, Since: 50 * ms}, Letters: []record.Letter{e.to.Letters[number]}}
			e.to.Letters = slices.Delete(e.to.Letters, number, number+1)
			e.Writes = append(e.Writes, change("c", record.Value{Name: "C"}, 1))
			e.Correspondents = append(e.Correspondents, other)
		}
	}
	if violations(handOver("b", 0))+violations(handOver("b", 2)) > 0 {
		t.Error("a change of devices fails")
	}
	for name, spoil := range map[string]func(ends){
		"given to someone else": handOver("c", 2),
		"astray in mid-stream":  handOver("b", 1),
		"lost":                  func(e ends) { e.to.Letters = slices.Delete(e.to.Letters, 1, 2) },
		"lost in a tear unsaid": torn,
		"repeated":              func(e ends) { e.to.Letters = append(e.to.Letters, e.to.Letters[2]) },
		"out of order":          func(e ends) { slices.Reverse(e.to.Letters) },
		"under another name":    func(e ends) { e.to.Letters[0].From = "c" },
		"refused for no reason": func(e ends) { e.to.Letters, e.from.Posts[2].Code = e.to.Letters[:2], "forbidden" },
		"given up too soon":     func(e ends) { e.from.Posts[2].Code, e.from.Posts[2].Missed = "undelivered", []string{"b"} },
		"from one who waits":    func(e ends) { e.Writes = append(e.Writes, change("a"+record.LimitsSuffix, waiting, 290)) },
		"to one who waits":      func(e ends) { e.Writes = append(e.Writes, change("b"+record.LimitsSuffix, waiting, 290)) },
		"from a removed member": func(e ends) { e.Writes = append(e.Writes, change("a", record.Value{}, 290)) },
		"to a removed member":   func(e ends) { e.Writes = append(e.Writes, change("b", record.Value{}, 290)) },
	} {
		if violations(spoil) == 0 {
			t.Errorf("a message that is %s passes", name)
		}
	}
	told := func(e ends) {
		torn(e)
		e.from.Posts[1].Code, e.from.Posts[1].Missed = "undelivered", []string{"b"}
	}
	if violations(func(ends) {})+violations(told)+violations(func(e ends) { e.to.Letters, e.to.Reached[0] = e.to.Letters[:2], span(10, 250) }) > 0 {
		t.Error("a faultless record fails")
	}
}

func TestOnlyALongTearExcusesMessagesAndOnlyUntilTheDeviceCanHaveConnected(t *testing.T) {
	ahead := record.Correspondent{Epochs: map[uint64]record.Time{2: 1000 * ms}}
	for followed, want := range map[record.Time][]record.Span{11_000 * ms: nil, 16_000 * ms: nil, 17_000 * ms: {span(1000, 22_000)}} {
		if got := leftBehind(record.Correspondent{Epochs: map[uint64]record.Time{2: followed}}, ahead); !slices.Equal(got, want) {
			t.Errorf("a device that followed at %v is excused for %v", followed, got)
		}
	}
}

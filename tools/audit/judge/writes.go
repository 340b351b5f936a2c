package judge

import (
	"cmp"
	"math"
	"sort"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

const never record.Time = math.MaxInt64 / 2

// register is one thing that can be changed: a room's budget, or one of its members.
type register struct{ room, key string }

// indexWrites orders each register's writes, after one that stands for its absence.
func (t *trial) indexWrites() {
	t.writes = map[register][]record.Write{}
	for _, write := range t.Writes {
		name := register{write.Room, write.Key}
		if t.writes[name] == nil {
			t.writes[name] = []record.Write{{Began: -never, Acked: -never}}
		}
		write.Acked = cmp.Or(write.Acked, never)
		t.writes[name] = append(t.writes[name], write)
	}
	// A write that was given up may take effect until the next is acknowledged.
	for _, writes := range t.writes {
		for i := len(writes) - 2; i > 0; i-- {
			if writes[i].GivenUp {
				writes[i].Acked = writes[i+1].Acked
			}
		}
	}
}

// bounds gives the writes whose value may hold at some time in span: from the last that was
// acknowledged before it, up to the last that began within it.
func bounds(writes []record.Write, span record.Span) (from, to int) {
	from = sort.Search(len(writes), func(i int) bool { return writes[i].Acked >= span.From })
	to = sort.Search(len(writes), func(i int) bool { return writes[i].Began > span.To })
	return max(from-1, 0), to
}

func possible(writes []record.Write, span record.Span) []record.Write {
	from, to := bounds(writes, span)
	return writes[from:to]
}

// inForce is when packets that arrive were certainly sent under writes[i].
func (t *trial) inForce(writes []record.Write, i int) record.Span {
	span := record.Span{From: writes[i].Acked + t.Transit, To: never}
	if i+1 < len(writes) {
		span.To = writes[i+1].Began
	}
	return span
}

package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"testing"
)

func TestAStalledReaderCostsLinesAndNoTime(t *testing.T) {
	reader, writer := io.Pipe()
	defer reader.Close()
	q := New(writer)
	for range maxLines + 100 {
		fmt.Fprintln(q, "line")
	}
	if q.Flush(); q.Dropped() != 99 && q.Dropped() != 100 { // one may be in the writer's hands
		t.Errorf("%d lines were dropped", q.Dropped())
	}
}

func TestLinesAreWrittenInOrderByTheFlush(t *testing.T) {
	var log bytes.Buffer
	q := New(&log)
	fmt.Fprint(q, "one ")
	fmt.Fprint(q, "two")
	if q.Flush(); log.String() != "one two" || q.Dropped() != 0 {
		t.Errorf("the log has %q, and %d lines were dropped", &log, q.Dropped())
	}
}

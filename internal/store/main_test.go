package store_test

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// maxParallel keeps the tests from all starting their etcds at once, which on a busy machine takes calls past CallTimeout.
const maxParallel = 8

func TestMain(m *testing.M) {
	_ = flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxParallel))) // the command line still overrides it
	m.Run()
}

package main

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

func TestTheLastLinesNameEachSkipAndCountEveryTest(t *testing.T) {
	dir := t.TempDir()
	err := os.CopyFS(dir, fstest.MapFS{
		"go.mod": {Data: []byte("module m\n")},
		"a_test.go": {Data: []byte(`package m
			import "testing"
			func TestGood(t *testing.T) { t.Log("chatter"); t.Run("part", func(t *testing.T) { t.Log("first"); t.Skip("no privilege") }) }
			func TestBad(t *testing.T) { t.Error("the evidence") }
			func TestOpen(t *testing.T) { t.Skip("known bug journal/bugs/a.md") }`)},
		"a.test.mjs": {Data: []byte(`import { test } from "node:test";
			test("good", (t) => t.test("part", { skip: "few cores" }, () => {}));
			test("open", { todo: "known bug journal/bugs/b.md" }, () => { throw new Error(); });
			test("rare", { todo: "known bug journal/bugs/c.md" }, () => {});`)},
	})
	if err != nil {
		t.Fatal(err)
	}
	cores, _ := allowedCores()
	var out bytes.Buffer
	runAll([]job{
		newJob("go", dir, slices.Concat(goTest, []string{"."})...),
		newJob("node", dir, slices.Concat(nodeTest, []string{"a.test.mjs"})...),
		newJob("check", dir, "true"),
		newJob("crash", dir, "false"),
	}, [][]int{cores}, &machine{read: readCPUTime}, &out)
	const want = `== 3 skipped as known bugs:
go: TestOpen: known bug journal/bugs/a.md
node: open: known bug journal/bugs/b.md
node: rare: known bug journal/bugs/c.md
== 2 skipped for other reasons:
go: TestGood/part: no privilege
node: part: few cores
== FAILED: go, crash
3 passed, 2 failed, 5 skipped
`
	if got := out.String(); !strings.HasSuffix(got, want) || !strings.Contains(got, ": the evidence\n") || strings.Contains(got, "chatter") {
		t.Error(got)
	}
}

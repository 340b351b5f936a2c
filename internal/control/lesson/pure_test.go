package lesson

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A simulator can run a lesson only while this holds.
func TestALessonHasNoSocketClockLockOrGoroutine(t *testing.T) {
	imports := regexp.MustCompile(`^(cmp|encoding/binary|errors|fmt|hash/crc32|maps|math|math/rand/v2|slices|strings|time|unicode|unicode/utf8|.*/internal/(control/(lesson/\w+|message|negotiate|protocol|quality|token)|store/(compat|room)|media|track|transport))$`)
	calls := regexp.MustCompile(`^(time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|rand\.\w+|protocol\.NewOutbox|transport\.New\w+|room\.New)$`)
	checked := 0
	for _, pattern := range []string{"*.go", "*/*.go", "../message/*.go", "../quality/*.go"} {
		names, _ := filepath.Glob(pattern)
		for _, name := range names {
			if strings.HasSuffix(name, "_test.go") {
				continue
			}
			positions := token.NewFileSet()
			file, err := parser.ParseFile(positions, name, nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			checked++
			ast.Inspect(file, func(node ast.Node) bool {
				var impure bool
				switch n := node.(type) {
				case *ast.GoStmt, *ast.SelectStmt, *ast.ChanType:
					impure = true
				case *ast.ImportSpec:
					impure = n.Name != nil || !imports.MatchString(strings.Trim(n.Path.Value, `"`))
				case *ast.SelectorExpr:
					from, ok := n.X.(*ast.Ident)
					impure = ok && n.Sel.Name != "Rand" && calls.MatchString(from.Name+"."+n.Sel.Name)
				}
				if impure {
					t.Errorf("%v: take this as an event or from the Config, or make it an Action", positions.Position(node.Pos()))
				}
				return true
			})
		}
	}
	if checked < 20 {
		t.Errorf("only %d files were checked", checked)
	}
}

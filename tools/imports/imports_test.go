// Package imports tests the boundaries that docs/architecture.md draws.
package imports

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/parser"
	"go/token"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
)

const module = "github.com/brightbay/brightrelay/"

// pure packages take the time and their events as arguments, so a simulator can run them.
const pure = `internal/(media(/.*)?|client/(endpoint|failover)|control/(lesson(/.*)?|negotiate|message|cluster/(detect|plan)))`

// Each rule is two patterns of whole paths: some packages, and what none of them may link, however indirectly.
var rules = []struct{ packages, mayNotLink, why string }{
	{`client`, `github.com/cilium/.*|go.etcd.io/.*|internal/(media|store|node|dataplane/(udp|shard|turn)|lab/.*)`, "applications link it"},
	{pure, `github.com/cilium/.*|internal/(node|dataplane/(udp|shard|turn)|control/signal|lab/.*)`, "it is pure"},
	{`internal/(media|dataplane)(/.*)?`, `go.etcd.io/.*|internal/(node|store|control/(api|cluster|lesson|signal))`, "packets never wait for the control plane"},
	{`internal/platform/.*`, `client|internal/(node|store|media|dataplane|egress|control/(api|cluster|lesson|protocol))(/.*)?`, "plumbing knows nothing of lessons"},
}

type listed struct {
	ImportPath, Dir        string
	Imports, Deps, GoFiles []string
}

func matcher(pattern string) func(path string) bool {
	whole := regexp.MustCompile(`^(` + pattern + `)$`)
	return func(path string) bool { return whole.MatchString(strings.TrimPrefix(path, module)) }
}

var listing = sync.OnceValues(exec.Command("go", "list", "-json=ImportPath,Dir,Imports,Deps,GoFiles", "../../...").Output)

func list(t *testing.T, pattern string) (found []listed) {
	matches := matcher(pattern)
	output, err := listing()
	for all := json.NewDecoder(bytes.NewReader(output)); err == nil && all.More(); {
		var p listed
		if err = all.Decode(&p); matches(p.ImportPath) {
			found = append(found, p)
		}
	}
	if err != nil || len(found) == 0 {
		t.Fatalf("no package matches %s: %v", pattern, err)
	}
	return found
}

func TestNoPackageLinksWhatItMayNot(t *testing.T) {
	for _, rule := range rules {
		forbidden := matcher(rule.mayNotLink)
		for _, p := range list(t, rule.packages) {
			if linked := slices.DeleteFunc(p.Deps, func(dep string) bool { return !forbidden(dep) }); len(linked) > 0 {
				t.Errorf("%s may not link %v, since %s", p.ImportPath, linked, rule.why)
			}
		}
	}
}

func TestPurePackagesHaveNoClockSocketLockOrGoroutine(t *testing.T) {
	impure := matcher(`net|net/http|os|os/.*|sync|syscall|golang.org/x/sys/.*|internal/platform/(uptime|wait)`)
	for _, p := range list(t, pure) {
		for _, imported := range p.Imports {
			if impure(imported) {
				t.Errorf("%s imports %s", p.ImportPath, imported)
			}
		}
		for _, name := range p.GoFiles {
			positions := token.NewFileSet()
			file, err := parser.ParseFile(positions, filepath.Join(p.Dir, name), nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			for node := range ast.Preorder(file) {
				if _, starts := node.(*ast.GoStmt); starts || usesClock(node) {
					t.Errorf("%v has a clock or a goroutine", positions.Position(node.Pos()))
				}
			}
		}
	}
}

func usesClock(node ast.Node) bool {
	selected, ok := node.(*ast.SelectorExpr)
	if !ok {
		return false
	}
	from, ok := selected.X.(*ast.Ident)
	return ok && from.Name == "time" && slices.Contains([]string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}, selected.Sel.Name)
}

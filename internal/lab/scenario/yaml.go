package scenario

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"

	"github.com/brightbay/brightrelay/internal/platform/textfile"
)

// Error says where a file is wrong.
type Error struct {
	Line    int
	Key     string // such as "rooms[0].people[1].link"; empty if the YAML itself is broken
	Problem string
}

func (e *Error) Error() string {
	if e.Key == "" {
		return fmt.Sprintf("line %d: %s", e.Line, e.Problem)
	}
	return fmt.Sprintf("line %d: %s: %s", e.Line, e.Key, e.Problem)
}

// document keeps the first error of a file, so that readers need not return one.
type document struct {
	anchors map[string]ast.Node // the latest of each name, as Visit goes through the file
	aliases map[*ast.AliasNode]ast.Node
	err     *Error

	dir    string             // of the file, for relative paths
	traces map[string][2]Rate // by path: down and up
}

// Visit ties each alias to the last anchor of its name that ends before it. So no value holds itself.
func (d *document) Visit(node ast.Node) ast.Visitor {
	switch node := node.(type) {
	case *ast.AnchorNode:
		ast.Walk(d, node.Value)
		d.anchors[node.Name.String()] = node.Value
		return nil
	case *ast.AliasNode:
		if target, ok := d.anchors[node.Value.String()]; ok {
			d.aliases[node] = target
		}
	}
	return d
}

// value is a node of the file, with the key that leads to it.
type value struct {
	doc  *document
	node ast.Node // nil if the value is empty
	name string   // the last part of key
	key  string
	line int
}

func parseYAML(data []byte) (value, error) {
	text, err := textfile.Decode(data)
	if err != nil {
		return value{}, &Error{Line: 1, Problem: "the file is not UTF-8 text"}
	}
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		content := strings.TrimLeft(line, " \t")
		if content != "" && content[0] != '#' && strings.Contains(line[:len(line)-len(content)], "\t") {
			return value{}, &Error{Line: i + 1, Problem: "the line is indented with a tab; YAML needs spaces"}
		}
		lines[i] = strings.ReplaceAll(line, "\t", " ")
	}
	text, second := textfile.OneDocument(strings.Join(lines, "\n"))
	if second > 0 {
		return value{}, &Error{Line: second, Problem: "a file holds one scenario, and a second starts here"}
	}
	file, err := parser.ParseBytes([]byte(text), 0)
	if syntax, ok := errors.AsType[yaml.Error](err); ok && syntax.GetToken() != nil {
		return value{}, &Error{Line: syntax.GetToken().Position.Line, Problem: syntax.GetMessage()}
	} else if err != nil {
		return value{}, &Error{Line: 1, Problem: err.Error()}
	}
	if len(file.Docs) == 0 || file.Docs[0].Body == nil {
		return value{}, &Error{Line: 1, Problem: "the file is empty"}
	}
	doc := &document{anchors: map[string]ast.Node{}, aliases: map[*ast.AliasNode]ast.Node{}, traces: map[string][2]Rate{}}
	ast.Walk(doc, file.Docs[0].Body)
	return value{doc: doc, line: 1}.holding(file.Docs[0].Body), nil
}

// holding returns v with the given node, through any anchor or alias.
func (v value) holding(node ast.Node) value {
	if alias, ok := node.(*ast.AliasNode); ok {
		if node, ok = v.doc.aliases[alias]; !ok {
			v.fail("no anchor is named %q before this", alias.Value.String())
		}
	}
	if anchor, ok := node.(*ast.AnchorNode); ok {
		node = anchor.Value
	}
	if _, null := node.(*ast.NullNode); null {
		node = nil
	}
	v.node = node
	return v
}

func (v value) fail(format string, args ...any) {
	if v.doc.err == nil {
		v.doc.err = &Error{Line: v.line, Key: v.key, Problem: fmt.Sprintf(format, args...)}
	}
}

// entries returns a mapping's values in the file's order. Those that `<<`
// merges in are left out if the mapping names them itself.
func (v value) entries() []value {
	var own, merged []value
	for _, entry := range v.pairs() {
		if entry.name == "<<" {
			entry.key = v.key
			merged = entry.entries()
		} else {
			own = append(own, entry)
		}
	}
	merged = slices.DeleteFunc(merged, func(m value) bool {
		return slices.ContainsFunc(own, func(o value) bool { return o.name == m.name })
	})
	return append(merged, own...)
}

func (v value) pairs() []value {
	mapping, ok := v.node.(*ast.MappingNode)
	if !ok {
		if v.node != nil {
			v.fail("want keys with values, such as {key: value}")
		}
		return nil
	}
	var pairs []value
	for _, pair := range mapping.Values {
		token := pair.Key.GetToken()
		entry := value{doc: v.doc, name: token.Value, key: strings.TrimPrefix(v.key+"."+token.Value, "."), line: token.Position.Line}
		pairs = append(pairs, entry.holding(pair.Value))
	}
	return pairs
}

func (v value) items() []value {
	sequence, ok := v.node.(*ast.SequenceNode)
	if !ok {
		if v.node != nil {
			v.fail("want a list")
		}
		return nil
	}
	var items []value
	for i, node := range sequence.Values {
		item := value{doc: v.doc, key: fmt.Sprintf("%s[%d]", v.key, i), line: node.GetToken().Position.Line}
		items = append(items, item.holding(node))
	}
	return items
}

// fields has a reader for each key that a mapping may have.
type fields map[string]func(value)

// read passes each entry to its reader, and refuses unknown and missing keys.
func (v value) read(known fields, required ...string) {
	for _, entry := range v.entries() {
		reader, ok := known[entry.name]
		if !ok {
			entry.fail("unknown key; the keys here are %s", listKeys(known))
			continue
		}
		reader(entry)
		required = slices.DeleteFunc(required, func(name string) bool { return name == entry.name })
	}
	if len(required) > 0 {
		v.key = strings.TrimPrefix(v.key+"."+required[0], ".")
		v.fail("this key is required")
	}
}

func listKeys[V any](m map[string]V) string {
	if len(m) == 0 {
		return "none"
	}
	return strings.Join(slices.Sorted(maps.Keys(m)), ", ")
}

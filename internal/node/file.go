package node

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"

	"github.com/brightbay/brightrelay/internal/platform/textfile"
)

// BeforeResolve is kong's hook. It adds the settings of the --config file, below
// those of the command line and, but for sharedWithCommands, the environment.
func (s *Settings) BeforeResolve(ctx *kong.Context) error {
	flags := map[string]*kong.Flag{}
	for _, flag := range ctx.Selected().Flags {
		flags[flag.Name] = flag
	}
	path, _ := ctx.FlagValue(flags["config"]).(string)
	if path == "" {
		return nil
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return wrong("config", "%w", err)
	}
	values, err := parseSettings(data)
	if err != nil {
		return wrong("config", "%s: %w", path, err)
	}
	for key, value := range values {
		switch flag := flags[key]; {
		case flag == nil || key == "config":
			return wrong("config", "%s: there is no setting %q", path, key)
		case value.pairs && !strings.Contains(flag.PlaceHolder, "="):
			return wrong("config", "%s: %q takes no `name: value` under it; check the indentation", path, key)
		case value.several && !flag.IsSlice():
			return wrong("config", "%s: %q takes one value, and no list", path, key)
		}
	}
	ctx.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		value, inFile := values[flag.Name]
		forCommands := slices.Contains(sharedWithCommands, flag.Name) && !inEnvironment(flags["name"])
		if !inFile || inEnvironment(flag) && !forCommands {
			return nil, nil
		}
		return value.text, nil
	}))
	return nil
}

// sharedWithCommands are settings whose variables the admin commands read too. An operator's shell
// has them name any node of any cluster, so they count as this node's only beside the node's name.
var sharedWithCommands = []string{"url", "keys"}

func inEnvironment(flag *kong.Flag) bool {
	return slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" })
}

// parseSettings returns each value as it would stand on the command line. It
// forgives tabs, since the file has too little structure for them to be ambiguous.
func parseSettings(data []byte) (map[string]setting, error) {
	text, err := textfile.Decode(data)
	if err != nil {
		return nil, err
	}
	text, second := textfile.OneDocument(strings.ReplaceAll(text, "\t", "  "))
	if second > 0 {
		return nil, fmt.Errorf("line %d: the settings after --- would be ignored; remove that mark", second)
	}
	var parsed map[string]setting
	if err := yaml.Unmarshal([]byte(text), &parsed); err != nil {
		return nil, err
	}
	values := map[string]setting{}
	spellings := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(parsed)) {
		name := strings.ReplaceAll(key, "_", "-")
		if other, twice := spellings[name]; twice {
			return nil, fmt.Errorf("%q and %q are the same setting; remove one", other, key)
		}
		if spellings[name] = key; parsed[key].text != "" {
			values[name] = parsed[key]
		}
	}
	return values, nil
}

// setting is a YAML value as text. A list or a map is joined with commas.
type setting struct {
	text           string
	several, pairs bool
}

func (s *setting) UnmarshalYAML(node ast.Node) error {
	var parts []string
	add := func(prefix string, item ast.Node) error {
		var inner setting
		err := inner.UnmarshalYAML(item)
		parts, s.several, s.pairs = append(parts, prefix+inner.text), s.several || inner.several, s.pairs || inner.pairs || prefix != ""
		return err
	}
	var err error
	switch node := node.(type) {
	case *ast.NullNode:
	case *ast.SequenceNode:
		for _, item := range node.Values {
			err = cmp.Or(err, add("", item))
		}
	case *ast.MappingNode:
		for _, pair := range node.Values {
			err = cmp.Or(err, add(pair.Key.GetToken().Value+"=", pair.Value))
		}
	case *ast.StringNode, *ast.IntegerNode, *ast.FloatNode, *ast.BoolNode:
		parts = append(parts, node.GetToken().Value) // as written: the name 010 is not the number 8
	default:
		err = fmt.Errorf("line %d: write a plain value or a list", node.GetToken().Position.Line)
	}
	s.text, s.several = strings.Join(parts, ","), s.several || len(parts) > 1
	return err
}

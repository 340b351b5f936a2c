package api

import (
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/goccy/go-yaml"
)

// parameter is one of the OpenAPI file's.
type parameter struct {
	Ref    string `yaml:"$ref"`
	Name   string
	In     string
	Schema struct{ Type string }
}

// queryTypes has the type of each query parameter, by route and name. The OpenAPI file is the only list of them.
var queryTypes = sync.OnceValue(func() map[string]map[string]string {
	type operation struct{ Parameters []parameter }
	var described struct {
		Paths map[string]struct {
			Parameters                    []parameter
			Get, Put, Post, Patch, Delete operation
		}
		Components struct{ Parameters map[string]parameter }
	}
	if err := yaml.Unmarshal(openAPI, &described); err != nil {
		panic(err)
	}
	types := map[string]map[string]string{}
	for at, item := range described.Paths {
		for method, op := range map[string]operation{"GET": item.Get, "PUT": item.Put, "POST": item.Post, "PATCH": item.Patch, "DELETE": item.Delete} {
			byName := map[string]string{}
			for _, p := range slices.Concat(item.Parameters, op.Parameters) {
				if p.Ref != "" {
					p = described.Components.Parameters[path.Base(p.Ref)]
				}
				if p.In == "query" {
					byName[p.Name] = p.Schema.Type
				}
			}
			types[method+" "+at] = byName
		}
	}
	return types
})

// validateParameters refuses whatever a route would ignore, since it may be meant to narrow a deletion or a bill.
func validateParameters(r *http.Request, route string) error {
	if route == unknownRoute {
		return nil
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return invalid("", "the query cannot be decoded: %v", err)
	}
	types := queryTypes()[route]
	for _, name := range slices.Sorted(maps.Keys(query)) {
		switch kind, known := types[name]; {
		case len(types) == 0:
			return invalid(name, "no such parameter: this call takes no query")
		case !known:
			return invalid(name, "no such parameter: this call takes %s", strings.Join(slices.Sorted(maps.Keys(types)), ", "))
		case len(query[name]) > 1 && kind != "array":
			return invalid(name, "is given more than once")
		case kind == "boolean" && query.Get(name) != "true" && query.Get(name) != "false":
			return invalid(name, "must be true or false")
		}
	}
	if r.Method == http.MethodGet && r.ContentLength != 0 {
		_, err = readBody[struct{}](r, maxBody)
	}
	return err
}

// Package unknown keeps the fields of a JSON object that this program has no place
// for, so that rewriting a record does not lose what a newer program put there.
package unknown

import (
	"cmp"
	"encoding/json"
	"reflect"
	"strings"
)

// Fields are those of one object, by name.
type Fields map[string]json.RawMessage

// In returns the fields of an object that the struct T does not have.
func In[T any](object []byte) (Fields, error) {
	var fields Fields
	err := json.Unmarshal(object, &fields)
	for _, field := range reflect.VisibleFields(reflect.TypeFor[T]()) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); field.IsExported() && name != "-" {
			for key := range fields {
				if strings.EqualFold(key, cmp.Or(name, field.Name)) { // as encoding/json matches them
					delete(fields, key)
				}
			}
		}
	}
	return fields, err
}

// Marshal encodes a struct that has at least one field, and adds the unknown ones.
func (f Fields) Marshal(known any) ([]byte, error) {
	object, err := json.Marshal(known)
	if err != nil || len(f) == 0 {
		return object, err
	}
	rest, err := json.Marshal(f)
	if err != nil {
		return nil, err
	}
	return append(append(object[:len(object)-1], ','), rest[1:]...), nil
}

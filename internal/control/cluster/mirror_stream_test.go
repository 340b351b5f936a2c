package cluster

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"
)

// fill gives everything in a value that JSON would carry a content, or else leaves its lists empty and its pointers at zeros.
func fill(t *testing.T, v reflect.Value, full bool) {
	switch kind := v.Kind(); {
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.Unix(1_800_000_000, 123_456_789).UTC()))
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() || field.Anonymous {
				fill(t, value, full)
			} else if _, isOwn := reflect.TypeAssert[json.Marshaler](v); isOwn {
				t.Errorf("JSON may carry %v.%s, and CBOR does not", v.Type(), field.Name)
			}
		}
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(t, v.Elem(), full)
	case kind == reflect.Slice && !full && v.Type().Elem().Kind() != reflect.Struct:
		v.Set(reflect.MakeSlice(v.Type(), 0, 0))
	case kind == reflect.Slice, kind == reflect.Array:
		if kind == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		}
		for i := range v.Len() {
			fill(t, v.Index(i), full)
		}
	case kind == reflect.Map:
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		fill(t, key, true)
		fill(t, value, full)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, value)
	case !full:
	case kind == reflect.String:
		v.SetString("a\r\n<ü\xff")
	case kind == reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(1).Convert(v.Type()))
	}
}

func TestTheStreamCarriesAllOfAMirrorAndItsReply(t *testing.T) {
	for _, kind := range []reflect.Type{reflect.TypeFor[streamedMirror](), reflect.TypeFor[streamedReply]()} {
		for _, full := range []bool{true, false} {
			sent, got := reflect.New(kind), reflect.New(kind)
			fill(t, sent.Elem(), full)
			body, err := toCBOR.Marshal(sent.Interface())
			if err == nil {
				err = fromCBOR.Unmarshal(body, got.Interface())
			}
			want, wantErr := json.Marshal(sent.Interface())
			have, _ := json.Marshal(got.Interface())
			if err != nil || wantErr != nil || string(have) != string(want) {
				t.Errorf("%v, %v\nsent %s\n got %s", err, wantErr, want, have)
			}
		}
	}
}

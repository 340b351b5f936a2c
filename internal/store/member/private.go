package member

import "reflect"

// private reaches a field for which etcd has no hook. It panics at the first start if an upgrade of etcd has moved it.
func private[T any](owner any, path ...string) *T {
	return pointerTo(owner, path...).Interface().(*T)
}

func pointerTo(owner any, path ...string) reflect.Value {
	field := reflect.ValueOf(owner)
	for _, name := range path {
		field = reflect.Indirect(field).FieldByName(name)
	}
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer())
}

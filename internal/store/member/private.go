package member

import (
	"reflect"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

// private reaches a field for which etcd has no hook. It panics at the first start if an upgrade of etcd has moved it.
func private[T any](etcd *etcdserver.EtcdServer, path ...string) *T {
	return pointerTo(etcd, path...).Interface().(*T)
}

func pointerTo(owner any, path ...string) reflect.Value {
	field := reflect.ValueOf(owner)
	for _, name := range path {
		field = reflect.Indirect(field).FieldByName(name)
	}
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer())
}

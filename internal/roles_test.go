package internal

import (
	"maps"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tollgate-clearing/tollgate/internal/server/operator"
)

func TestEveryCallHasARole(t *testing.T) {
	left := maps.Clone(operator.Roles)
	protoregistry.GlobalFiles.RangeFilesByPackage("tollgate.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			methods := file.Services().Get(i).Methods()
			for j := range methods.Len() {
				name := string(methods.Get(j).Name())
				if _, listed := left[name]; !listed {
					t.Errorf("%s has no role, or shares its name: add it to Roles in internal/server/operator/roles.go", name)
				}
				delete(left, name)
			}
		}
		return true
	})
	for name := range left {
		t.Errorf("Roles lists %s, which is no call", name)
	}
}

package codec

import (
	"fmt"
	"reflect"
	"slices"
)

// A Union codes a value of an interface type as a tag and the value's fields.
type Union[I Value] struct {
	types []reflect.Type
	// addresses are those of the pointer types. Searching so short a list is quicker than hashing a type.
	addresses []uintptr
}

// NewUnion takes a pointer of each type in the union. A type's tag is its place
// in the list, so the order is part of the data format: add only at the end.
func NewUnion[I Value](members ...I) *Union[I] {
	u := new(Union[I])
	for _, m := range members {
		u.types = append(u.types, reflect.TypeOf(m).Elem())
		u.addresses = append(u.addresses, addressOfType(m))
	}
	return u
}

func addressOfType(v any) uintptr { return reflect.ValueOf(reflect.TypeOf(v)).Pointer() }

// Members returns a new, empty value of each type in the union, in the order of their tags.
func (u *Union[I]) Members() []I {
	members := make([]I, len(u.types))
	for tag, t := range u.types {
		members[tag] = reflect.New(t).Interface().(I)
	}
	return members
}

// Fields writes or reads *v.
func (u *Union[I]) Fields(c *Coder, v *I) {
	if c.reading {
		tag := c.readUint()
		if c.failed || tag >= uint64(len(u.types)) {
			c.Fail()
			return
		}
		*v = c.Arena.newOf(u.types[tag], u.addresses[tag]).(I)
	} else {
		tag := slices.Index(u.addresses, addressOfType(*v))
		if tag < 0 {
			panic(fmt.Sprintf("codec: %T is not in its union", *v))
		}
		Uint(c, new(uint8(tag)))
	}
	(*v).Fields(c)
}

package codec

import (
	"fmt"
	"reflect"
)

// A Union codes a value of an interface type as a tag and the value's fields.
type Union[I Value] struct {
	types []reflect.Type
	tags  map[reflect.Type]uint8
}

// NewUnion takes a pointer of each type in the union. A type's tag is its place
// in the list, so the order is part of the data format: add only at the end.
func NewUnion[I Value](members ...I) *Union[I] {
	u := &Union[I]{tags: map[reflect.Type]uint8{}}
	for tag, m := range members {
		u.types = append(u.types, reflect.TypeOf(m).Elem())
		u.tags[reflect.TypeOf(m)] = uint8(tag)
	}
	return u
}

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
		*v = reflect.New(u.types[tag]).Interface().(I)
	} else {
		tag, ok := u.tags[reflect.TypeOf(*v)]
		if !ok {
			panic(fmt.Sprintf("codec: %T is not in its union", *v))
		}
		Uint(c, &tag)
	}
	(*v).Fields(c)
}

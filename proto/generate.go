// Package proto holds the public API's definitions and the code generated from them.
package proto

//go:generate go -C .. tool -modfile=tools/go.mod buf generate

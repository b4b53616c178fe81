// Package prefetch starts to load memory into the CPU cache without waiting for it. A camera's state and video have
// left the cache whenever they are needed, and loads that start together overlap. See journal/frame-cost.md.
//
// A prefetch changes no result, and does nothing except on amd64 and arm64. The package imports no other of this module.
package prefetch

import (
	"reflect"
	"unsafe"
)

// Value prefetches the variable at pointer, which may be nil.
func Value[T any](pointer *T) { loadLines(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer)) }

// Pointee prefetches the variable behind an interface whose dynamic type is a pointer.
func Pointee(value any) {
	if pointer := reflect.ValueOf(value); pointer.Kind() == reflect.Pointer {
		loadLines(pointer.UnsafePointer(), pointer.Type().Elem().Size())
	}
}

// Last prefetches the last element of items, if there is one.
func Last[T any](items []T) {
	if len(items) > 0 {
		Value(&items[len(items)-1])
	}
}

// SpareCapacity prefetches up to count elements after the end of items.
func SpareCapacity[T any](items []T, count int) {
	Elements(items[len(items):min(len(items)+count, cap(items))])
}

// Pages prefetches the first lines of data in each memory page, for a copy or a cipher that follows. The CPU's own prefetcher
// then loads the rest, which it does not do across a page boundary. Prefetching every line would wait for most of them.
func Pages(data []byte) {
	const pageSize, leadingBytes = 4096, 256
	for len(data) > 0 {
		size := min(len(data), pageSize-int(uintptr(unsafe.Pointer(&data[0]))%pageSize))
		Elements(data[:min(size, leadingBytes)])
		data = data[size:]
	}
}

// Elements prefetches all elements of items.
func Elements[T any](items []T) {
	if len(items) > 0 {
		loadLines(unsafe.Pointer(&items[0]), uintptr(len(items))*unsafe.Sizeof(items[0]))
	}
}

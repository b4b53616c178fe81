// Package fifo provides the queue that the bonded transport and replication share.
package fifo

// Queue is a FIFO whose elements stay contiguous, and which reuses its array instead of allocating.
type Queue[T any] struct {
	array []T
	head  int
}

// Items returns the elements, oldest first. The slice is valid until the next push.
func (q *Queue[T]) Items() []T { return q.array[q.head:] }

// Len returns the number of elements.
func (q *Queue[T]) Len() int { return len(q.array) - q.head }

// Push adds element as the newest.
func (q *Queue[T]) Push(element T) {
	if len(q.array) == cap(q.array) && q.head > len(q.array)/2 {
		length := copy(q.array, q.Items())
		clear(q.array[length:])
		q.array, q.head = q.array[:length], 0
	}
	q.array = append(q.array, element)
}

// DropFirst removes the count oldest elements.
func (q *Queue[T]) DropFirst(count int) {
	clear(q.Items()[:count])
	if q.head += count; q.head == len(q.array) {
		q.array, q.head = q.array[:0], 0
	}
}

// DeleteRange removes the elements at the indexes [start, end).
func (q *Queue[T]) DeleteRange(start, end int) {
	items := q.Items()
	copy(items[end-start:], items[:start])
	q.DropFirst(end - start)
}

package bond

// queue is a FIFO whose elements stay contiguous, and which reuses its array instead of allocating.
type queue[T any] struct {
	array []T
	head  int
}

// items returns the elements, oldest first. The slice is valid until the next push.
func (q *queue[T]) items() []T { return q.array[q.head:] }

func (q *queue[T]) len() int { return len(q.array) - q.head }

func (q *queue[T]) push(element T) {
	if len(q.array) == cap(q.array) && q.head > len(q.array)/2 {
		length := copy(q.array, q.items())
		clear(q.array[length:])
		q.array, q.head = q.array[:length], 0
	}
	q.array = append(q.array, element)
}

// dropFirst removes the count oldest elements.
func (q *queue[T]) dropFirst(count int) {
	clear(q.items()[:count])
	if q.head += count; q.head == len(q.array) {
		q.array, q.head = q.array[:0], 0
	}
}

// deleteRange removes the elements at the indexes [start, end).
func (q *queue[T]) deleteRange(start, end int) {
	items := q.items()
	copy(items[end-start:], items[:start])
	q.dropFirst(end - start)
}

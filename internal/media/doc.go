// Package media defines the values that every stage passes on: frames, sequences, times and
// positions, and their binary encodings.
//
// It imports no other fieldcam package and starts no goroutine. A frame's payload is immutable
// once the frame has been passed to another package, so stages share it without copying.
package media

// Package cores tells how many cores the process may use. A node varies GOMAXPROCS with its load, so its code must not
// derive a size from that. The package imports no other of this module.
package cores

import "runtime"

var count = runtime.GOMAXPROCS(0)

// Count returns GOMAXPROCS as it was at the start of the process.
func Count() int { return count }

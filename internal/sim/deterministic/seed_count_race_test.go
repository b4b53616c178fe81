//go:build race

package deterministic

// The race detector makes a seed 13 times slower, and each simulation has only one goroutine.
const defaultSeedCount = 20

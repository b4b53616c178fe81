//go:build !race

package deterministic

const defaultSeedCount = 200

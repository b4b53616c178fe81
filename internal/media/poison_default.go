//go:build !race

package media

const poisonsReleasedBytes = false

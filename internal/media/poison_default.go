//go:build !race

package media

func poisonBytes([]byte) {}

//go:build !linux

package node

import "time"

func readCreationTime(string) time.Time { return time.Time{} }

//go:build !linux

package node

import "time"

func readUptime() (bootID string, uptime time.Duration) { return "", 0 }

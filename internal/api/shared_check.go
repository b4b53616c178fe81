package api

import (
	"time"

	"golang.org/x/sync/singleflight"
)

// runSharedCheck shares check with concurrent callers. It succeeds only with a run that started no earlier than this call.
func runSharedCheck(group *singleflight.Group, check func() error) error {
	for calledAt := time.Now(); ; {
		result, err, _ := group.Do("", func() (any, error) {
			startedAt := time.Now()
			return startedAt, check()
		})
		if startedAt, _ := result.(time.Time); err != nil || !startedAt.Before(calledAt) {
			return err
		}
	}
}

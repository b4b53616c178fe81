package retention

import (
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// WatchHolds passes each legal hold, and each later change, to apply, under the rules of control.Store.Watch. A released hold has no cameras.
func WatchHolds(store control.Store, apply func(id string, cameras []media.CameraID, times media.TimeRange)) (stop func()) {
	return watchRows(store, HoldSchema, func(id string, hold Hold) { apply(id, hold.Cameras, hold.TimeRange) })
}

// WatchRetention is WatchHolds for the groups' retention periods. A removed rule has a period of 0.
func WatchRetention(store control.Store, apply func(group string, period time.Duration)) (stop func()) {
	return watchRows(store, RuleSchema, func(group string, rule Rule) { apply(group, rule.Period) })
}

func watchRows[T any](store control.Store, schema control.Schema[T], apply func(name string, value T)) (stop func()) {
	return store.Watch(schema.Prefix, func(update control.Update) {
		for _, entry := range update.Entries {
			row, _ := schema.DecodeEntry(entry) // The Service reports a row that cannot be decoded.
			apply(row.Name, row.Value)
		}
	})
}

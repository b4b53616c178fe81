package archive

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"example.com/fieldcam/internal/archive/bucket"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// ScanFrames calls visit for the intact frames of every object that a stored manifest lists and none has deleted. It
// writes nothing and uses no index or control state, so the cluster may be running. secret is Config.Secret.
func ScanFrames(ctx context.Context, objectStore bucket.Bucket, secret []byte, visit func(media.Frame)) error {
	a := &Archive{config: Config{Bucket: objectStore}}
	a.root, a.cipher = deriveKeys(secret)
	objects, isDeleted := map[ObjectID]Object{}, map[ObjectID]bool{}
	for entry, err := range objectStore.List(ctx, bucket.Query{Prefix: a.root}) {
		if err != nil {
			return err
		} else if !strings.Contains(entry.Key, "/manifests/") {
			continue
		}
		var m manifest
		data, err := objectStore.Get(ctx, entry.Key, 0, bucket.ToEnd)
		if err == nil {
			err = a.cipher.parseDocument(data, &m)
		}
		if err != nil {
			return fmt.Errorf("read manifest %q: %w", entry.Key, err)
		}
		for _, object := range m.Objects {
			objects[object.ID] = object
		}
		for _, id := range m.Tombstones {
			isDeleted[id] = true
		}
	}
	listed := slices.DeleteFunc(slices.Collect(maps.Values(objects)), func(object Object) bool { return isDeleted[object.ID] })
	var mutex sync.Mutex
	visitSerially := func(frame media.Frame) error {
		mutex.Lock()
		defer mutex.Unlock()
		visit(frame)
		return nil
	}
	return runConcurrently(ctx, len(listed), func(ctx context.Context, i int) error {
		err := a.usePack(ctx, listed[i].ID, listed[i].Size, func(pack *store.Pack) error {
			for _, sequences := range listed[i].Spans.ListSequences() {
				if err := pack.ReadFrames(sequences, visitSerially); err != nil {
					return err
				}
			}
			return nil
		})
		if isLoss(err) {
			return nil
		}
		return err
	})
}

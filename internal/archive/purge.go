package archive

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"example.com/fieldcam/internal/cluster/control"
)

// maxUnpurged, for each home, bounds the head if the server refuses to replace manifests.
const maxUnpurged = 2 * tombstonesPerManifest

type unpurgedManifest struct {
	manifestID
	Home control.SubclusterID `json:"home,omitempty"`
}

func (h *head) addUnpurged(home control.SubclusterID, ids []manifestID) {
	for _, id := range ids {
		count, isListed := 0, false
		for _, listed := range h.Unpurged {
			if listed.Home == home {
				count, isListed = count+1, isListed || listed.manifestID == id
			}
		}
		if count < maxUnpurged && h.ownsObject(ObjectID{Generation: id.Generation}) && !isListed {
			h.Unpurged = append(h.Unpurged, unpurgedManifest{id, home})
		}
	}
}

// listUnpurged returns the manifests of h.Unpurged whose objects the index has.
func (a *Archive) listUnpurged(h head) []unpurgedManifest {
	homes := a.index.getState().Homes
	return slices.DeleteFunc(slices.Clone(h.Unpurged), func(listed unpurgedManifest) bool { return !homes[listed.Home] })
}

// purgeManifests removes the entries of deleted objects, which have positions and events, from head.Unpurged. A
// manifest that fails stays listed, and delays no other.
func (a *Archive) purgeManifests(ctx context.Context) error {
	if len(a.listUnpurged(a.getCachedHead().Value)) == 0 {
		return nil
	}
	row, err := a.syncLog(ctx, false)
	if err != nil {
		return err
	}
	ids := a.listUnpurged(row.Value)
	errs := make([]error, len(ids))
	if err := runConcurrently(ctx, len(ids), func(ctx context.Context, i int) error {
		errs[i] = a.purgeManifest(ctx, row.Value, ids[i].manifestID)
		return nil
	}); err != nil {
		return err
	}
	return cmp.Or(cmp.Or(errs...), a.modifyHead(ctx, func(h *head) error {
		h.Unpurged = slices.DeleteFunc(h.Unpurged, func(id unpurgedManifest) bool {
			index := slices.Index(ids, id)
			return index >= 0 && errs[index] == nil
		})
		return nil
	}))
}

func (a *Archive) purgeManifest(ctx context.Context, h head, id manifestID) error {
	key := a.formatManifestKey(id.Generation, id.Number)
	m, err := a.fetchManifest(ctx, h, id.Generation, id.Number)
	if m == nil {
		return err
	}
	if err := a.index.view(func(v *view) {
		period := a.index.getState().getTombstonePeriod()
		m.Objects = slices.DeleteFunc(m.Objects, func(object Object) bool { return v.hasTombstone(object.ID, period) })
	}); err != nil {
		return err
	}
	data, err := a.cipher.encodeDocument(m)
	if err != nil {
		return err
	}
	return a.putKey(ctx, key, bytes.NewReader(data))
}

package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/store"
)

// noticesPerDelay is the number of notices in Config.DeletionDelay. An object is deleted up to that fraction of the delay late.
const noticesPerDelay = 8

// deletionNotice is the policy under which a node announced its deletions. It is kept in the index, whose loss only delays them.
type deletionNotice struct {
	Generation Generation
	At         media.Timestamp
	Expiries   map[media.CameraID]store.Expiry
}

// announceDeletions writes a notice if one is due, and returns a loader whose policy deletes only what had also expired under a notice
// that is Config.DeletionDelay old. A notice adds a manifest, from which another writer of the generation learns of this one in time.
func (a *Archive) announceDeletions(ctx context.Context, cameras []media.CameraID, loadPolicy PolicyLoader) (PolicyLoader, error) {
	delay, generation, now := a.config.DeletionDelay, a.getCachedHead().Value.Generation, media.NewTimestamp(time.Now())
	if delay == 0 {
		return loadPolicy, nil
	}
	var notices []deletionNotice
	if err := a.index.view(func(v *view) { notices, _ = getValue[[]deletionNotice](v, encodeKey(prefixNotices)) }); err != nil {
		return nil, err
	}
	notices = slices.DeleteFunc(notices, func(notice deletionNotice) bool { return notice.Generation != generation || notice.At > now })
	var due deletionNotice
	for i, notice := range slices.Backward(notices) {
		if now.Sub(notice.At) >= delay {
			due, notices = notice, notices[i:]
			break
		}
	}
	if len(notices) == 0 || now.Sub(notices[len(notices)-1].At) >= delay/noticesPerDelay {
		if err := a.appendNotice(ctx, notices, deletionNotice{Generation: generation}, cameras, loadPolicy); err != nil {
			return nil, err
		}
	}
	return func(ctx context.Context) (store.Policy, []control.Op, error) {
		policy, conditions, err := loadPolicy(ctx)
		return func(camera media.CameraID) store.Expiry {
			expiry, announced := policy(camera), due.Expiries[camera]
			expiry.Before = min(expiry.Before, announced.Before)
			expiry.Holds, expiry.Inherited = slices.Concat(expiry.Holds, announced.Holds), slices.Concat(expiry.Inherited, announced.Inherited)
			return expiry
		}, conditions, err
	}, nil
}

func (a *Archive) appendNotice(ctx context.Context, notices []deletionNotice, notice deletionNotice, cameras []media.CameraID, loadPolicy PolicyLoader) error {
	policy, _, err := loadPolicy(ctx)
	if err != nil {
		return err
	}
	notice.Expiries = map[media.CameraID]store.Expiry{}
	for _, camera := range cameras {
		if expiry := policy(camera); expiry.Before != 0 {
			notice.Expiries[camera] = store.Expiry{Before: expiry.Before, Holds: expiry.Holds, Inherited: expiry.Inherited}
		}
	}
	if len(notice.Expiries) == 0 {
		return nil
	}
	// A bucket at its quota refuses the manifests of every writer, and only a deletion frees it.
	err = a.appendManifest(ctx, &manifest{}, func(*head) ([]control.Op, error) { return nil, nil })
	if err != nil && !errors.Is(err, errManifestRefused) {
		return err
	}
	if err := a.indexWriter.Acquire(ctx, 1); err != nil {
		return err
	}
	defer a.indexWriter.Release(1)
	notice.At = media.NewTimestamp(time.Now())
	return a.index.update(func(t *transaction) { t.setValue(encodeKey(prefixNotices), append(notices, notice)) })
}

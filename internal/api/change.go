package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/audit/outbox"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/upload"
)

// lastChangeSchema has the request that last changed a key, under the name of that key. Unlike the key's own
// revision, that of its row outlasts a deletion and does not rise with epochs and votes.
var lastChangeSchema = control.Schema[lastChange]{Prefix: "api/last-changes/", Version: 1}

type lastChange struct {
	ID         string `json:"id"`
	Connection string `json:"connection,omitempty"`
	// IsRevocation is set if all changes after EarlierRevision were revocations. These do not supersede each other,
	// because a client sends one to several nodes.
	IsRevocation    bool             `json:"revocation,omitempty"`
	EarlierRevision control.Revision `json:"earlier_revision,omitempty"`
}

var errSuperseded = &apierror.Error{
	Code: apierror.Conflict, Superseded: true,
	Message: "the object was changed after this request was made; check its state, and repeat the request if it is still needed",
}

// change is the part of a call that guards and audits its commits.
type change struct {
	call            *call
	id, action      string
	start           time.Time
	namesRevision   bool
	getBaseRevision func() control.Revision
}

// commitAs marks an endpoint that commits to the control state, with its audit action. Each of its commits requires that
// the caller still has its permissions and that no later request has changed the same objects, and stores its audit events.
func commitAs(action string, inner endpoint) endpoint {
	result := inner
	result.action = action
	result.handle = func(c *call) (err error) {
		c.change = &change{call: c, id: rand.Text(), action: action, start: time.Now(), namesRevision: c.readAcceptParameter("revision") != ""}
		if c.change.getBaseRevision, err = c.readBaseRevision(); err != nil {
			return err
		}
		c.ctx = control.WithOutbox(c.server.auth.WithAuthority(c.ctx, c.principal), c.change.buildOps)
		defer c.server.outbox.StartChange(c.change.id)()
		return inner.handle(c)
	}
	return result
}

// buildOps is a control.OutboxFunc.
func (ch *change) buildOps(ctx context.Context, ops []control.Op) ([]control.Op, error) {
	var keys []string
	var events []outbox.Event
	for _, op := range ops {
		if event, isObject := ch.describeOp(op); isObject {
			// No earlier request can name the ID of a new camera.
			if events = append(events, event); event.Action != "camera.add" && event.Action != createLinkAction {
				keys = append(keys, op.Key)
			}
		}
	}
	if len(events) == 0 {
		return nil, nil
	}
	// The same holds for a new hold, footage request or share link, and a removed one never returns.
	keys = slices.DeleteFunc(keys, func(key string) bool {
		return strings.HasPrefix(key, holdKeys) || strings.HasPrefix(key, upload.RequestKeyPrefix) || strings.HasPrefix(key, auth.ShareLinkKeyPrefix)
	})
	added, err := ch.claimKeys(ctx, keys)
	if err != nil {
		return nil, err
	}
	if ch.action == "hold.release" {
		checks, err := ch.checkRelease(ctx, events[0].Cameras)
		if err != nil {
			return nil, err
		}
		added = append(added, checks...)
	}
	ch.call.commitTime.CompareAndSwap(0, int64(ch.call.server.getClusterTime()))
	pending := outbox.Commit{Change: ch.id, Node: ch.call.server.Mesh.Self().Node, Caller: ch.call.newEvent("", nil, ""), Events: events}
	return append(added, pending.NewPutOp()), nil
}

// checkRelease returns the conditions of a hold's release, or errSuperseded: a later change of the retention of
// cameras was confirmed without the held footage.
func (ch *change) checkRelease(ctx context.Context, cameras []outbox.Camera) ([]control.Op, error) {
	// An operator who gives up on a release and still finds the hold makes no change that could supersede it.
	if err := ch.requireWaitingClient(); err != nil {
		return nil, err
	}
	keys := convertSlice(cameras, func(camera outbox.Camera) string { return retentionKeys + camera.Group })
	slices.Sort(keys)
	claims, err := ch.claimKeys(ctx, slices.Compact(keys))
	return convertSlice(claims, func(claim control.Op) control.Op { return control.Check(claim.Key, claim.ExpectedRevision) }), err
}

// claimKeys returns the writes that make this request the last change of keys, or errSuperseded.
func (ch *change) claimKeys(ctx context.Context, keys []string) (ops []control.Op, err error) {
	store := ch.call.server.Store
	entries, err := store.Get(ctx, convertSlice(keys, lastChangeSchema.Key)...)
	baseRevision, connection := ch.getBaseRevision(), ch.call.getConnection()
	for _, entry := range entries {
		row, err := lastChangeSchema.DecodeEntry(entry)
		if err != nil {
			return nil, err
		}
		claim := lastChange{ID: ch.id, Connection: connection.id, IsRevocation: ch.action == "camera.revoke", EarlierRevision: row.Revision}
		if claim.IsRevocation && row.Value.IsRevocation {
			claim.EarlierRevision = min(row.Revision, row.Value.EarlierRevision) // A restore may lower revisions.
		}
		if claim.EarlierRevision > baseRevision && row.Value.ID != ch.id {
			return nil, cmp.Or[error](store.Sync(ctx), errSuperseded) // The response then has a revision for a repetition.
		}
		if !ch.namesRevision && connection.mayPrecede(row) {
			if err := ch.requireWaitingClient(); err != nil {
				return nil, err
			}
		}
		ops = append(ops, lastChangeSchema.PutOp(row.Name, claim).IfRevision(row.Revision))
	}
	return ops, err
}

// claimStreamKeys refuses a superseded request before it seals an epoch. It commits the claim, because
// the revocation of a revoked key writes nothing else, and must still supersede an earlier rotation.
func (c *call) claimStreamKeys(cameras ...*fleet.Camera) error {
	return c.commitClaims(convertSlice(cameras, formatRecordKey))
}

func formatRecordKey(camera *fleet.Camera) string { return record.FormatKey(camera.ID) }

// commitClaims makes this request the last change of keys.
func (c *call) commitClaims(keys []string) error {
	for batch := range slices.Chunk(keys, control.MaxCommitOps/2) {
		err := control.ErrConflict
		for errors.Is(err, control.ErrConflict) {
			var ops []control.Op
			if ops, err = c.change.claimKeys(c.ctx, batch); err == nil {
				_, err = c.server.Store.Commit(c.ctx, ops...)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

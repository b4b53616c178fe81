package ownership

import (
	"context"
	"errors"
	"time"

	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/coordinator"
	"example.com/fieldcam/internal/ownership/record"
)

const requestTimeout = 3 * time.Second

func (s *Service) executeRequest(ctx context.Context, request *coordinator.Request) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	startedAt := media.Now()
	responses, err := s.callControlStore(ctx, request)
	results := make([]coordinator.Result, len(responses))
	for index := 0; index < len(responses) && err == nil; index++ {
		results[index].IsApplied = responses[index].Applied
		results[index].Record, err = s.decodeEntry(request.Cameras[index], responses[index].Entry)
	}
	s.observeRequest(request, media.Now().Sub(startedAt), err)

	s.applyInput(func(now media.Instant) { s.coordinator.HandleResponse(now, request, results, err) })
}

func (s *Service) callControlStore(ctx context.Context, request *coordinator.Request) ([]control.Result, error) {
	if request.Proposals != nil {
		ops := make([]control.Op, len(request.Proposals))
		for index, proposal := range request.Proposals {
			ops[index] = record.NewSwapOp(proposal)
		}
		if caller, isEdit := request.Origin.(context.Context); isEdit {
			caller, cancel := context.WithCancel(caller)
			defer cancel()
			defer context.AfterFunc(ctx, cancel)()
			return s.commitEdits(caller, ops)
		}
		if err := s.bindMembers(ctx, request.NewConfigurations); err != nil {
			return nil, err
		}
		return s.config.Control.CommitEach(ctx, ops)
	}
	keys := make([]string, len(request.Cameras))
	for index, camera := range request.Cameras {
		keys[index] = record.FormatKey(camera)
	}
	entries, err := s.config.Control.Get(ctx, keys...)
	results := make([]control.Result, len(entries))
	for index, entry := range entries {
		results[index].Entry = entry
	}
	return results, err
}

// bindMembers fixes the members of proposals in their subclusters. It needs no request for nodes that have had a camera.
func (s *Service) bindMembers(ctx context.Context, proposals []*Record) error {
	members := map[control.SubclusterID][]control.NodeID{}
	for _, proposal := range proposals {
		for _, member := range proposal.ListMembers() {
			members[proposal.Subcluster] = append(members[proposal.Subcluster], member.Node)
		}
	}
	for subcluster, nodes := range members {
		if err := s.nodes.Bind(ctx, subcluster, nodes...); err != nil {
			return err
		}
	}
	return nil
}

// commitEdits has the result of CommitEach, but applies all ops whose conditions hold in one Commit, together with the
// preconditions and the outbox of ctx.
func (s *Service) commitEdits(ctx context.Context, ops []control.Op) ([]control.Result, error) {
	keys, results := make([]string, len(ops)), make([]control.Result, len(ops))
	for index, op := range ops {
		keys[index], results[index].Applied = op.Key, true
	}
	revision, err := s.config.Control.Commit(ctx, ops...)
	for errors.Is(err, control.ErrConflict) {
		var entries []control.Entry
		entries, err = s.config.Control.Get(ctx, keys...)
		var remaining []control.Op
		for index, entry := range entries {
			results[index] = control.Result{Applied: entry.Revision == ops[index].ExpectedRevision, Entry: entry}
			if results[index].Applied {
				remaining = append(remaining, ops[index])
			}
		}
		if len(remaining) > 0 {
			revision, err = s.config.Control.Commit(ctx, remaining...)
		}
	}
	for index, op := range ops {
		if results[index].Applied {
			results[index].Entry = control.Entry{Key: op.Key, Value: op.Value, Revision: revision}
		}
	}
	return results, err
}

// decodeEntry returns nil for an absent entry, and the cached record if it has the entry's revision.
func (s *Service) decodeEntry(camera media.CameraID, entry control.Entry) (*Record, error) {
	if !entry.Exists() {
		return nil, nil
	}
	if cached, exists := s.Lookup(camera); exists && cached.Revision == entry.Revision {
		return cached, nil
	}
	return record.Decode(entry)
}

// applyUpdate decodes a watch update before it takes the lock.
func (s *Service) applyUpdate(update control.Update) {
	var changed []*Record
	var deleted []media.CameraID
	for _, entry := range update.Entries {
		var committed *Record
		camera, err := record.ParseKey(entry.Key)
		if err == nil {
			committed, err = s.decodeEntry(camera, entry)
		}
		switch {
		case err != nil:
			s.config.Logger.Error("ignoring an ownership record that cannot be decoded", "error", err)
		case committed == nil:
			deleted = append(deleted, camera)
		default:
			changed = append(changed, committed)
		}
	}
	s.applyInput(func(now media.Instant) { s.coordinator.ApplyUpdate(now, update.Revision, changed, deleted) })
}

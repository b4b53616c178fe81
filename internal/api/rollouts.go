package api

import (
	"fmt"
	"slices"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/release"
	"example.com/fieldcam/internal/rollout"
)

const (
	addReleaseAction     = "release.add"
	deleteReleaseAction  = "release.delete"
	startRolloutAction   = "rollout.start"
	pauseRolloutAction   = "rollout.pause"
	resumeRolloutAction  = "rollout.resume"
	cancelRolloutAction  = "rollout.cancel"
	advanceRolloutAction = rollout.AdvanceAction
)

// serveAllGroups guards the routes of upgrades: releases belong to the whole cluster, and an agent serves cameras of any group.
func serveAllGroups(e endpoint) endpoint {
	handle := e.handle
	e.handle = func(c *call) error {
		if err := c.requireAllGroups(); err != nil {
			return err
		}
		return handle(c)
	}
	return e
}

// receiveRelease is receiveFile for a body of up to release.MaxFileSize.
func receiveRelease(handle func(*call) (client.Release, error)) endpoint {
	result := receiveFile(handle)
	result.takesRelease = true
	return result
}

func (s *Server) listReleases(*call) (client.ReleaseList, error) {
	return client.ReleaseList{Releases: s.Rollouts.ListReleases()}, nil
}

func (s *Server) addRelease(c *call) (client.Release, error) {
	added, err := s.Rollouts.AddRelease(c.ctx, c.body, c.principal.Name)
	if err == nil {
		c.auditChange(addReleaseAction, nil, fmt.Sprintf("%s for %s, signed with the key %s", added.Version, added.Platform, added.KeyID))
	}
	return added, err
}

func (s *Server) deleteRelease(c *call) (noContent, error) {
	version := c.request.PathValue("version")
	return c.auditSuccess(s.Rollouts.DeleteRelease(c.ctx, version), deleteReleaseAction, nil, version)
}

func (s *Server) startRollout(c *call, request client.NewRollout) (result client.StartedRollout, err error) {
	if err := s.Rollouts.ValidateRequest(c.ctx, request); err != nil {
		return result, err
	}
	agents, err := c.selectAgents(request.AgentSelection)
	if err != nil {
		return result, err
	}
	// A camera that already has the release would let a stage pass without a trial.
	agents = slices.DeleteFunc(agents, func(agent selectedAgent) bool {
		switch {
		case agent.checkManageable() != nil:
			result.UnsupportedCount++
		case !release.Version(request.Version).IsNewerThan(release.Version(agent.Description.AgentVersion)):
			result.CurrentCount++
		default:
			return false
		}
		return true
	})
	if len(agents) == 0 {
		return result, apierror.Errorf(apierror.Conflict, "no selected camera can take release %s: %d run it or a newer one, and %d cannot be managed",
			request.Version, result.CurrentCount, result.UnsupportedCount)
	}
	candidates := convertSlice(agents, func(agent selectedAgent) rollout.Candidate {
		return rollout.Candidate{ID: agent.ID, State: agent.Description.State, LastContact: agent.Description.LastContact}
	})
	if result.Rollout, err = s.Rollouts.StartRollout(c.ctx, request, candidates, c.principal.Name); err == nil {
		detail := rollout.FormatRollout(result.Rollout)
		c.auditChange(startRolloutAction, nil, detail)
		for _, agent := range agents {
			c.auditChange(startRolloutAction, agent.Camera, detail)
		}
	}
	return result, err
}

func (s *Server) listRollouts(c *call) (client.RolloutList, error) {
	err := s.Directory.WaitUntilMerged(c.ctx)
	return client.RolloutList{Rollouts: s.Rollouts.ListRollouts()}, err
}

func (s *Server) listRolloutCameras(c *call) (client.RolloutCameraList, error) {
	phase := client.UpgradePhase(c.query.readString("phase"))
	if phase != "" && !slices.Contains(client.ListUpgradePhases(), phase) {
		c.query.reportProblem("phase %.32q is not one of %q", phase, client.ListUpgradePhases())
	}
	offset, limit := c.query.readPage()
	if c.query.err != nil {
		return client.RolloutCameraList{}, c.query.err
	}
	if err := s.Directory.WaitUntilMerged(c.ctx); err != nil {
		return client.RolloutCameraList{}, err
	}
	cameras, err := s.Rollouts.ListCameras(c.request.PathValue("rollout"), phase)
	return client.RolloutCameraList{Cameras: selectPage(cameras, offset, limit), Total: len(cameras)}, err
}

func (s *Server) pauseRollout(c *call) (noContent, error) {
	detail, err := s.Rollouts.PauseRollout(c.ctx, c.request.PathValue("rollout"), c.principal.Name)
	return c.auditSuccess(err, pauseRolloutAction, nil, detail)
}

func (s *Server) resumeRollout(c *call, options client.RolloutOptions) (noContent, error) {
	detail, err := s.Rollouts.ResumeRollout(c.ctx, c.request.PathValue("rollout"), options)
	return c.auditSuccess(err, resumeRolloutAction, nil, detail)
}

func (s *Server) advanceRollout(c *call) (noContent, error) {
	detail, err := s.Rollouts.AdvanceRollout(c.ctx, c.request.PathValue("rollout"))
	return c.auditSuccess(err, advanceRolloutAction, nil, detail)
}

func (s *Server) cancelRollout(c *call) (noContent, error) {
	detail, err := s.Rollouts.CancelRollout(c.ctx, c.request.PathValue("rollout"))
	return c.auditSuccess(err, cancelRolloutAction, nil, detail)
}

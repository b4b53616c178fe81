package api

import (
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/fieldcam/client"
)

const (
	rotateAgentKeyAction = "agent.rotate_key"

	// maxAgentRotations limits the cameras that one request reconnects at a time.
	maxAgentRotations = 128
	// rotationStartPeriod leaves the last rotation of a request the time to end within requestTimeout.
	rotationStartPeriod = 20 * time.Second
)

func (s *Server) rotateAgentKeys(c *call, selection client.AgentSelection) (client.KeyRotations, error) {
	// Without a quorum, each agent would make a key in vain.
	if err := s.Store.Sync(c.ctx); err != nil {
		return client.KeyRotations{}, err
	}
	agents, err := c.selectAgents(selection)
	if err != nil {
		return client.KeyRotations{}, err
	}
	results, isReplaced := make([]client.KeyRotation, len(agents)), make([]bool, len(agents))
	startDeadline := time.Now().Add(rotationStartPeriod)
	var rotations errgroup.Group
	rotations.SetLimit(maxAgentRotations)
	for index, agent := range agents {
		result := &results[index]
		*result = client.KeyRotation{ID: agent.ID, Name: agent.Name, Outcome: client.RotationNotStarted}
		if err := agent.checkReachable(s.getClusterTime()); err != nil {
			result.Outcome, result.Error = client.RotationFailed, err.Error()
		} else if time.Now().Before(startDeadline) {
			rotations.Go(func() error {
				isReplaced[index] = c.rotateAgentKey(result)
				return nil
			})
		}
	}
	_ = rotations.Wait() // Each result has its error.
	for index, agent := range agents {
		if isReplaced[index] {
			c.auditChange(rotateAgentKeyAction, agent.Camera, "the agent made the new key")
		}
	}
	return client.KeyRotations{Results: results}, nil
}

func (c *call) rotateAgentKey(result *client.KeyRotation) (isReplaced bool) {
	rotation, err := c.server.Management.RotateKey(c.ctx, result.ID)
	switch result.Pending = rotation.IsPending; {
	case err != nil:
		result.Outcome, result.Error = client.RotationFailed, c.server.describeError(err).Message
	case rotation.IsConfirmed:
		result.Outcome = client.RotationDone
	default:
		result.Outcome = client.RotationUnconfirmed
	}
	return rotation.IsReplaced
}

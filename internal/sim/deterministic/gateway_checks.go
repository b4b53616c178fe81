package deterministic

import (
	"fmt"

	"example.com/fieldcam/internal/agent/core"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
)

// gatewayHistory is the ground truth of a gateway camera, from its committed records.
type gatewayHistory struct {
	holder record.GatewayID
	// movedAt has the first epoch in which each gateway last replaced another. An operator's edit that removes the holder clears it.
	movedAt map[record.GatewayID]media.Epoch
	// backlogFrames were first sent by a gateway that was not the holder in any running epoch, and has not been since.
	// Other sent frames have the value zero, because a later run of the agent reports them again.
	backlogFrames map[media.Sequence]record.GatewayID
}

// noteCommit accepts the nil set of an ordinary camera.
func (set *gatewaySet) noteCommit(committed *record.Record) {
	if set == nil {
		return
	}
	holder := committed.GetDelegation().Holder.Gateway
	if holder == 0 {
		clear(set.movedAt)
	} else if set.holder != 0 && set.holder != holder {
		set.movedAt[holder] = committed.GetFirstEpoch()
		set.camera.sim.summary.GatewayMoves++
	}
	set.holder = holder
	for sequence, sender := range set.backlogFrames {
		if sender == holder {
			set.backlogFrames[sequence] = 0
		}
	}
}

func (g *gateway) noteFirstSend(sequence media.Sequence) {
	set := g.set
	if _, wasSent := set.backlogFrames[sequence]; wasSent {
		return
	}
	if set.backlogFrames[sequence] = 0; set.holder != g.id && !set.camera.getRecord().HasUnendedConfigurations() {
		set.backlogFrames[sequence] = g.id
		g.agent.sim.summary.UploadedFrames++
	}
}

// checkSession verifies that two gateways never stream into two epochs at once, even if one of those is unsealed.
func (g *gateway) checkSession(session core.SessionInfo) {
	c := g.set.camera
	if movedAt := g.set.movedAt[g.id]; movedAt != 0 && session.Epoch >= movedAt {
		c.requireEnded(movedAt, nil, "the next gateway has a session")
	}
	if session.Provisional {
		c.sim.reportViolation("provisional_gateway", "camera %d: gateway %d needs an approval", c.id, g.id)
	}
}

// checkShownFrame accepts the nil set of an ordinary camera.
func (set *gatewaySet) checkShownFrame(sequence media.Sequence) {
	if set != nil && set.backlogFrames[sequence] != 0 {
		set.camera.sim.reportViolation("live_backlog", "camera %d: sequence %#x of gateway %d is shown live", set.camera.id, sequence, set.backlogFrames[sequence])
	}
}

// findGatewayBacklog describes a gateway that the encoder does not reach, and that has not uploaded its spool.
func (s *Simulation) findGatewayBacklog() error {
	for _, c := range s.cameras {
		for _, g := range c.gateways.gateways {
			if a := g.agent; a != c.agent && a.core != nil {
				return fmt.Errorf("gateway %d of camera %d has the backlog %+v; %s", g.id, c.id, a.core.Status(s.now).Spool, c.describeState())
			}
		}
	}
	return nil
}

package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/recording/retention"
)

const portProbeTimeout = time.Second

func (s *Server) drainNode(c *call, request client.DrainRequest) (noContent, error) {
	if err := c.requireAllGroups(); err != nil {
		return noContent{}, err
	}
	name := c.request.PathValue("node")
	return c.auditSuccess(s.Nodes.SetDraining(c.ctx, name, request.Draining), "node.drain", nil, fmt.Sprintf("%s, draining: %t",
		name, request.Draining))
}

func (s *Server) drainDomain(c *call, request client.DrainRequest) (noContent, error) {
	if err := c.requireAllGroups(); err != nil {
		return noContent{}, err
	}
	domain := c.request.PathValue("domain")
	return c.auditSuccess(s.Nodes.SetDomainDraining(c.ctx, domain, request.Draining), "node.drain", nil,
		fmt.Sprintf("all nodes of %s, draining: %t", domain, request.Draining))
}

func (s *Server) removeNode(c *call) (noContent, error) {
	name, isForced := c.request.PathValue("node"), c.query.readBool("force")
	if c.query.err != nil {
		return noContent{}, c.query.err
	}
	if err := c.requireAllGroups(); err != nil {
		return noContent{}, err
	}
	nodes := s.Nodes.List()
	index := slices.IndexFunc(nodes, func(node control.NodeInfo) bool { return node.Name == name })
	if index < 0 {
		return noContent{}, fmt.Errorf("node %q: %w", name, control.ErrUnknownNode)
	}
	var suffix string
	checkRemoval := func() (err error) {
		suffix, err = s.checkNodeRemoval(c, nodes[index], isForced)
		return err
	}
	if isForced {
		// A refusal must leave the node in service. Remove repeats the check, on condition that no other node leaves meanwhile.
		if err := cmp.Or(s.requireNoSplit(), checkRemoval()); err != nil {
			return noContent{}, err
		}
		if err := s.Nodes.SetDraining(c.ctx, name, true); err != nil {
			return noContent{}, err
		}
	}
	err := s.Nodes.Remove(c.ctx, name, checkRemoval)
	if err != nil && isForced && !nodes[index].Draining {
		err = errors.Join(err, s.Nodes.SetDraining(context.WithoutCancel(control.WithOutbox(c.ctx, nil)), name, false))
	}
	return c.auditSuccess(err, "node.remove", nil, fmt.Sprintf("%s, forced: %t", name, isForced)+suffix)
}

// checkNodeRemoval refuses a removal that loses a copy unless isForced is set, and one that may lose footage or events unless it is confirmed.
func (s *Server) checkNodeRemoval(c *call, node control.NodeInfo, isForced bool) (auditSuffix string, err error) {
	return c.applyPolicyChange(func(isConfirmed bool) (deletion retention.Deletion, err error) {
		if isForced {
			deletion, err = s.Recording.CheckNodeRemoval(c.ctx, node.ID, true)
		} else if status := s.Recording.CheckEvacuation(c.ctx, node.ID); status.IsEvacuationStuck {
			err = apierror.Errorf(apierror.Conflict, "node %q is not evacuated: %s; restore the missing nodes and disks, or remove it with --force",
				node.Name, status.EvacuationBlocker)
		} else if !status.Evacuated {
			err = apierror.Errorf(apierror.Conflict, "node %q is not evacuated: %s; drain it first", node.Name, status.EvacuationBlocker)
		}
		if err != nil {
			return deletion, err
		}
		deletion.MayLoseEvents = !s.collectEvents(c.ctx, node)
		return deletion, deletion.CheckConfirmation(c.ctx, isConfirmed)
	})
}

// collectEvents waits until another index node has the alerts and audit events of node. It returns false if node does not answer and
// may be running, or went silent before it stopped: a node that is cut off confirms events that only its own disk has.
func (s *Server) collectEvents(ctx context.Context, node control.NodeInfo) bool {
	if s.Index.ConfirmHandOver(ctx, node.ID) {
		return true
	}
	if s.Mesh.GetNodeState(node.ID).WentSilent {
		return false
	}
	connection, err := (&net.Dialer{Timeout: portProbeTimeout}).DialContext(ctx, "tcp", node.MeshAddress)
	if err == nil {
		_ = connection.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

// listNodeNames leaves out the nodes that were removed.
func (s *Server) listNodeNames(ids []mesh.NodeID) (names []string) {
	for _, id := range ids {
		if node, isMember := s.Nodes.Get(id); isMember {
			names = append(names, node.Name)
		}
	}
	return names
}

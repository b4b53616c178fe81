package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"example.com/fieldcam/client"
)

const (
	drainPollInterval     = 250 * time.Millisecond
	drainProgressInterval = 5 * time.Second
)

func init() { nodeCommand.AddCommand(newDrainCommand(), newRemoveNodeCommand()) }

func newDrainCommand() *cobra.Command {
	var cancel, isDomain bool
	const summary = "Move a node's cameras, recordings and vote to the other nodes, and wait for that"
	command := newClientCommand("drain NODE | --domain DOMAIN", summary, cobra.ExactArgs(1), func(in invocation) error {
		name, setDraining := in.arguments[0], in.client.DrainFailureDomain
		isDrained := func(node client.NodeStatus) bool { return strings.EqualFold(node.FailureDomain, name) }
		if !isDomain {
			node, err := in.findNode()
			if err != nil {
				return err
			}
			name, setDraining = node.Name, in.client.DrainNode
			isDrained = func(node client.NodeStatus) bool { return node.Name == name }
		}
		if err := setDraining(in.ctx, name, !cancel); err != nil || cancel {
			return in.printConfirmation(err, "%s is back in service.", name)
		}
		if isDomain {
			return in.printConfirmation(in.waitUntilDrained(name, isDrained), "All nodes of %s are drained, and `fieldcam node remove NODE` can remove each.", name)
		}
		return in.printConfirmation(in.waitUntilDrained(name, isDrained), "%s is drained and can be removed.", name)
	})
	command.Flags().BoolVar(&cancel, "cancel", false, "return the node to service")
	command.Flags().BoolVar(&isDomain, "domain", false, "the argument is a failure domain, such as a site; drain all its nodes")
	return command
}

func newRemoveNodeCommand() *cobra.Command {
	var force bool
	const summary = "Remove a drained node from the cluster"
	command := newDeletingCommand("remove NODE", summary, cobra.ExactArgs(1), func(in invocation, options ...client.DeletionOption) error {
		node, err := in.findNode()
		if err != nil {
			return err
		}
		return in.printConfirmation(in.client.RemoveNode(in.ctx, node.Name, force, options...),
			"Removed %s. Its disks still hold recordings; erase them before reuse.", node.Name)
	})
	command.Flags().BoolVar(&force, "force", false, "remove the node without draining it; footage that only it holds is lost")
	return command
}

// findNode returns the node that the first argument names.
func (in invocation) findNode() (client.NodeStatus, error) {
	status, err := in.client.GetStatus(in.ctx)
	if err != nil {
		return client.NodeStatus{}, err
	}
	index := slices.IndexFunc(status.Nodes, func(node client.NodeStatus) bool { return strings.EqualFold(node.Name, in.arguments[0]) })
	if index < 0 {
		return client.NodeStatus{}, fmt.Errorf("no node is named %q; `fieldcam status` lists the nodes", in.arguments[0])
	}
	return status.Nodes[index], nil
}

// waitUntilDrained waits for the nodes that isSelected accepts. name is that of the node or the domain.
func (in invocation) waitUntilDrained(name string, isSelected func(client.NodeStatus) bool) error {
	in.PrintErrf("Draining %s. This goes on if you interrupt the command.\n", name)
	progress := rate.Sometimes{Interval: drainProgressInterval}
	for wasDraining := false; ; time.Sleep(drainPollInterval) {
		status, err := in.client.GetStatus(in.ctx)
		if err != nil {
			return err
		}
		nodes := slices.DeleteFunc(status.Nodes, func(node client.NodeStatus) bool { return !isSelected(node) })
		if len(nodes) == 0 {
			return fmt.Errorf("%s has been removed from the cluster", name)
		}
		isDraining := !slices.ContainsFunc(nodes, func(node client.NodeStatus) bool { return !node.Draining })
		if wasDraining && !isDraining && status.HasQuorum {
			return fmt.Errorf("the drain of %s was canceled", name)
		}
		wasDraining = wasDraining || isDraining
		pending := slices.DeleteFunc(nodes, func(node client.NodeStatus) bool { return node.Draining && node.Evacuated && !node.Voter })
		if len(pending) == 0 {
			return nil
		}
		stuckIndex := slices.IndexFunc(pending, func(node client.NodeStatus) bool { return node.EvacuationStuck })
		switch node := pending[max(stuckIndex, 0)]; {
		case node.EvacuationStuck:
			return fmt.Errorf("%s stays draining but is not evacuated: %s; restore the missing nodes and disks, or run `fieldcam node remove --force %s`",
				node.Name, node.EvacuationBlocker, node.Name)
		case status.Storage.UnderReplicatedBytes > 0:
			progress.Do(func() { in.PrintErrf("%s left to copy.\n", formatByteCount(status.Storage.UnderReplicatedBytes)) })
		case node.EvacuationBlocker != "":
			progress.Do(func() { in.PrintErrf("Waiting: %s.\n", node.EvacuationBlocker) })
		case node.Draining && node.Voter:
			progress.Do(func() { in.PrintErrf("Waiting: no other node has taken over the vote of %s yet.\n", node.Name) })
		}
	}
}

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
	var cancel bool
	const summary = "Move a node's cameras, recordings and vote to the other nodes, and wait for that"
	command := newClientCommand("drain NODE", summary, cobra.ExactArgs(1), func(in invocation) error {
		node, _, err := in.findNode()
		if err != nil {
			return err
		}
		if cancel {
			return in.printConfirmation(in.client.DrainNode(in.ctx, node.Name, false), "%s is back in service.", node.Name)
		}
		return in.printConfirmation(in.drainNode(node.Name), "%s is drained and can be removed.", node.Name)
	})
	command.Flags().BoolVar(&cancel, "cancel", false, "return the node to service")
	return command
}

func newRemoveNodeCommand() *cobra.Command {
	var force bool
	const summary = "Remove a drained node from the cluster"
	command := newDeletingCommand("remove NODE", summary, cobra.ExactArgs(1), func(in invocation, options ...client.DeletionOption) error {
		node, _, err := in.findNode()
		if err != nil {
			return err
		}
		return in.printConfirmation(in.client.RemoveNode(in.ctx, node.Name, force, options...),
			"Removed %s. Its disks still hold recordings; erase them before reuse.", node.Name)
	})
	command.Flags().BoolVar(&force, "force", false, "remove the node without draining it; footage that only it holds is lost")
	return command
}

// findNode returns the node that the first argument names, and the status that lists it.
func (in invocation) findNode() (client.NodeStatus, client.Status, error) {
	status, err := in.client.GetStatus(in.ctx)
	if err != nil {
		return client.NodeStatus{}, status, err
	}
	index := slices.IndexFunc(status.Nodes, func(node client.NodeStatus) bool { return strings.EqualFold(node.Name, in.arguments[0]) })
	if index < 0 {
		return client.NodeStatus{}, status, fmt.Errorf("no node is named %q; `fieldcam status` lists the nodes", in.arguments[0])
	}
	return status.Nodes[index], status, nil
}

func (in invocation) drainNode(name string) error {
	if err := in.client.DrainNode(in.ctx, name, true); err != nil {
		return err
	}
	in.PrintErrf("Draining %s. This goes on if you interrupt the command.\n", name)
	progress := rate.Sometimes{Interval: drainProgressInterval}
	for wasDraining := false; ; {
		node, status, err := in.findNode()
		wasDraining = wasDraining || node.Draining
		switch {
		case err != nil:
			return err
		case wasDraining && !node.Draining && status.HasQuorum:
			return fmt.Errorf("the drain of %s was canceled", name)
		case node.Draining && node.Evacuated && !node.Voter:
			return nil
		case node.EvacuationStuck:
			return fmt.Errorf("%s stays draining but is not evacuated: %s; restore the missing nodes and disks, or run `fieldcam node remove --force %s`",
				name, node.EvacuationBlocker, name)
		case status.Storage.UnderReplicatedBytes > 0:
			progress.Do(func() { in.PrintErrf("%s left to copy.\n", formatByteCount(status.Storage.UnderReplicatedBytes)) })
		case node.EvacuationBlocker != "":
			progress.Do(func() { in.PrintErrf("Waiting: %s.\n", node.EvacuationBlocker) })
		case node.Draining && node.Voter:
			progress.Do(func() { in.PrintErrln("Waiting: no other node has taken over its vote yet.") })
		}
		time.Sleep(drainPollInterval)
	}
}

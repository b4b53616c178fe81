package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

var gatewayCommand = newCommandGroup("gateway", "Run a gateway for phones, drones and fixed cameras, or add, list or revoke one",
	newClientCommand("add NAME", "Register a gateway, and print its enrolment token once", cobra.ExactArgs(1), addGateway),
	newClientCommand("list", "List gateways", cobra.NoArgs, listGateways),
	newClientCommand("revoke NAME", "Remove a gateway; the others take its cameras, and its backlog stays on its disk", cobra.ExactArgs(1), revokeGateway),
)

func init() { rootCommand.AddCommand(gatewayCommand) }

func addGateway(in invocation) error {
	token, err := in.client.AddGateway(in.ctx, in.arguments[0])
	if err != nil {
		return err
	}
	in.PrintErrf("Enrolment token of gateway %s. Set enrolment_token in its gateway.yaml to it. It is not shown again.\n", token.Name)
	return in.printResult(token, func(table textTable) { table.addRow(token.EnrolmentToken) })
}

func listGateways(in invocation) error {
	gateways, err := in.client.ListGateways(in.ctx)
	if err != nil {
		return err
	}
	return in.printResult(gateways, func(table textTable) {
		table.addRow("NAME", "STATE", "VERSION", "LAST CONTACT", "CAMERAS", "BACKLOG", "ACCEPTS", "PULLS FROM")
		for _, gateway := range gateways {
			offered := gateway.Endpoints
			protocols := joinConditions([]string{"RTMPS", "RTMP", "SRT", "WHIP"}, offered.RTMPS != "", offered.RTMP != "", offered.SRT != "", offered.HTTPS != "")
			state := joinConditions([]string{string(gateway.State), "copied"}, true, gateway.IsCopied)
			table.addRow(gateway.Name, state, gateway.Version, formatTimestamp(gateway.LastContact), gateway.CameraCount,
				formatByteCount(gateway.BacklogBytes), protocols, strings.Join(gateway.PullNetworks, ", "))
		}
	})
}

func revokeGateway(in invocation) error {
	gateways, _ := in.client.ListGateways(in.ctx) // A failure must not prevent the revocation.
	result, err := in.client.RevokeGateway(in.ctx, in.arguments[0])
	for _, gateway := range gateways {
		if err == nil && strings.EqualFold(gateway.Name, in.arguments[0]) && gateway.BacklogBytes > 0 {
			in.PrintErrf("It last reported a backlog of %s. To upload that, enrol the host again with its state directory.\n", formatByteCount(gateway.BacklogBytes))
		}
	}
	if err == nil && len(result.Pending) > 0 {
		err = fmt.Errorf("the gateway is revoked on every reachable node, but an unreachable one may still accept it for cameras %v; "+
			"restore or remove the unreachable nodes", result.Pending)
	}
	return in.printConfirmation(err, "Revoked gateway %s. No node accepts it any more.", in.arguments[0])
}

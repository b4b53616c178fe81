package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

var gatewayCommand = newCommandGroup("gateway", "Run a gateway for phones, drones and fixed cameras, or add, list or revoke one",
	newClientCommand("add NAME", "Register a gateway, and print its enrolment token once", cobra.ExactArgs(1), addGateway),
	newClientCommand("list", "List gateways", cobra.NoArgs, listGateways),
	newClientCommand("revoke NAME", "Remove a gateway; the others take its cameras, and its spools are never accepted", cobra.ExactArgs(1), revokeGateway),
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
			table.addRow(gateway.Name, gateway.State, gateway.Version, formatTimestamp(gateway.LastContact), gateway.CameraCount,
				formatByteCount(gateway.BacklogBytes), protocols, strings.Join(gateway.PullNetworks, ", "))
		}
	})
}

func revokeGateway(in invocation) error {
	result, err := in.client.RevokeGateway(in.ctx, in.arguments[0])
	if err == nil && len(result.Pending) > 0 {
		err = fmt.Errorf("the gateway is revoked on every reachable node, but an unreachable one may still accept it for cameras %v; "+
			"restore or remove the unreachable nodes", result.Pending)
	}
	return in.printConfirmation(err, "Revoked gateway %s. No node accepts it any more.", in.arguments[0])
}

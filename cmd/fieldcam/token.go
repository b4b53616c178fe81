package main

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/timetext"
)

func init() {
	rootCommand.AddCommand(newCommandGroup("token", "Manage API tokens",
		newTokenCreateCommand(),
		newClientCommand("list", "List API tokens", cobra.NoArgs, listTokens),
		newClientCommand("revoke NAME", "Delete an API token, which ends its open feeds", cobra.ExactArgs(1), func(in invocation) error {
			return in.printConfirmation(in.client.RevokeToken(in.ctx, in.arguments[0]), "Revoked token %s.", in.arguments[0])
		}),
	))
}

func newTokenCreateCommand() *cobra.Command {
	request := client.NewToken{Identity: newDefaultIdentity()}
	const summary = "Create an API token, a viewer by default, and print its secret once"
	command := newClientCommand("create NAME", summary, cobra.ExactArgs(1), func(in invocation) error {
		request.Name = in.arguments[0]
		token, err := in.client.CreateToken(in.ctx, request)
		if err != nil {
			return err
		}
		in.warnOfUnknownGroups(token.Groups)
		return in.printResult(token, func(table textTable) { table.addRow(token.Secret) })
	})
	command.Flags().Func("expires-in", "lifetime, a `duration` such as 12h or 90d (default unlimited)", func(text string) error {
		lifetime, err := timetext.ParseDuration(text)
		request.ExpiresAt = client.NewTimestamp(time.Now().Add(lifetime))
		return err
	})
	return addGrantFlags(command, &request.Role, &request.Groups)
}

func listTokens(in invocation) error {
	tokens, err := in.client.ListTokens(in.ctx)
	if err != nil {
		return err
	}
	return in.printResult(tokens, func(table textTable) {
		table.addRow("NAME", "ROLE", "GROUPS", "CREATED", "CREATED BY", "EXPIRES", "NOTES")
		for _, token := range tokens {
			table.addRow(token.Name, token.Role, strings.Join(token.Groups, ", "),
				formatTimestamp(token.CreatedAt), token.CreatedBy, formatTimestamp(token.ExpiresAt),
				joinConditions([]string{"expired"}, token.Expired))
		}
	})
}

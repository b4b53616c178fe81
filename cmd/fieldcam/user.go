package main

import (
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
)

func init() {
	rootCommand.AddCommand(newCommandGroup("user", "Manage user accounts",
		newUserAddCommand(), newUserUpdateCommand(),
		newClientCommand("list", "List users", cobra.NoArgs, func(in invocation) error {
			users, err := in.client.ListUsers(in.ctx)
			if err != nil {
				return err
			}
			return in.printResult(users, func(table textTable) { addUserRows(table, users...) })
		}),
		newClientCommand("set-password NAME", "Set a user's password, read from standard input, and end the user's sessions",
			cobra.ExactArgs(1), func(in invocation) error {
				password, err := readPassword(in.Command, "New password")
				if err != nil {
					return err
				}
				return updateUser(in, client.UserUpdate{Password: password})
			}),
		newClientCommand("disable NAME", "Disable a user, which ends the user's sessions and open feeds", cobra.ExactArgs(1),
			func(in invocation) error {
				return updateUser(in, client.UserUpdate{Disabled: new(true)})
			}),
		newClientCommand("enable NAME", "Enable a disabled user", cobra.ExactArgs(1), func(in invocation) error {
			return updateUser(in, client.UserUpdate{Disabled: new(false)})
		}),
		newClientCommand("delete NAME", "Delete a user", cobra.ExactArgs(1), func(in invocation) error {
			return in.printConfirmation(in.client.DeleteUser(in.ctx, in.arguments[0]), "Deleted user %s.", in.arguments[0])
		}),
	))
}

// addGrantFlags declares --role, --group and --no-groups. They replace the given values if used.
func addGrantFlags(command *cobra.Command, role *client.Role, groups *[]string) *cobra.Command {
	addChoiceFlag(command, role, "role", "`role`", "viewer", "dispatcher", "supervisor", "administrator")
	command.Flags().StringSliceVar(groups, "group", *groups, "camera `groups` that the role applies to; * is all")
	command.Flags().BoolFunc("no-groups", "give access to no camera, as for a metrics scraper", func(text string) error {
		isSet, err := strconv.ParseBool(text)
		if isSet {
			*groups = []string{}
		}
		return err
	})
	command.MarkFlagsMutuallyExclusive("group", "no-groups")
	return command
}

// warnOfUnknownGroups is no error, because an account may be created before its cameras.
func (in invocation) warnOfUnknownGroups(groups []string) {
	known, err := in.client.ListGroups(in.ctx)
	for _, name := range groups {
		if err == nil && name != client.AllGroups && !slices.ContainsFunc(known,
			func(group client.Group) bool {
				return strings.EqualFold(group.Name, strings.Join(strings.Fields(name), " "))
			}) {
			in.PrintErrf("Warning: group %q has no cameras.\n", name)
		}
	}
}

func newDefaultIdentity() client.Identity {
	return client.Identity{Role: client.RoleViewer, Groups: []string{client.AllGroups}}
}

func newUserAddCommand() *cobra.Command {
	request := client.NewUser{Identity: newDefaultIdentity()}
	const summary = "Add a local user, a viewer by default, with a password read from standard input"
	return addGrantFlags(newClientCommand("add NAME", summary, cobra.ExactArgs(1), func(in invocation) (err error) {
		request.Name = in.arguments[0]
		if request.Password, err = readPassword(in.Command, "Password"); err != nil {
			return err
		}
		return in.printUser(in.client.AddUser(in.ctx, request))
	}), &request.Role, &request.Groups)
}

func newUserUpdateCommand() *cobra.Command {
	var update client.UserUpdate
	const summary = "Change a user's role or camera groups"
	command := addGrantFlags(newClientCommand("update NAME", summary, cobra.ExactArgs(1), func(in invocation) error {
		return updateUser(in, update)
	}), &update.Role, &update.Groups)
	command.MarkFlagsOneRequired("role", "group", "no-groups")
	return command
}

func updateUser(in invocation, update client.UserUpdate) error {
	return in.printUser(in.client.UpdateUser(in.ctx, in.arguments[0], update))
}

func (in invocation) printUser(user client.User, err error) error {
	if err != nil {
		return err
	}
	in.warnOfUnknownGroups(user.Groups)
	return in.printResult(user, func(table textTable) { addUserRows(table, user) })
}

func addUserRows(table textTable, users ...client.User) {
	table.addRow("NAME", "ROLE", "GROUPS", "CREATED", "NOTES")
	for _, user := range users {
		notes := joinConditions([]string{"disabled", "single sign-on"}, user.Disabled, user.SingleSignOn)
		table.addRow(user.Name, user.Role, strings.Join(user.Groups, ", "), formatTimestamp(user.CreatedAt), notes)
	}
}

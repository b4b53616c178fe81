package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
)

const consoleLinkLifetime = 5 * time.Minute

func init() {
	login := &cobra.Command{
		Use:               "login [USER]",
		Short:             "Save a connection for later commands: a user's session, or the API token of --token-file",
		Example:           "  fieldcam login admin --server https://a.example:8443 --ca-file ca.pem",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              logIn,
	}
	addClientFlags(login)
	rootCommand.AddCommand(login,
		&cobra.Command{Use: "logout", Short: "End the saved session and remove it from the profile", Args: cobra.NoArgs, RunE: logOut},
		newClientCommand("console", "Print a URL that, for 5 minutes, signs a browser in as the API token", cobra.NoArgs, printConsoleURL),
	)
}

func logIn(command *cobra.Command, arguments []string) error {
	connection, err := resolveProfile()
	if err != nil {
		return err
	}
	apiClient, err := connection.newClient()
	if err != nil {
		return err
	}
	defer apiClient.Close()
	in := invocation{command, command.Context(), apiClient, arguments}

	session, err := openSession(in, connection.Token)
	if err != nil {
		return err
	}
	connection.Token = session.Token
	connection.replaceAnnounced(session.Addresses)
	path, err := saveProfile(connection)
	return in.printConfirmation(err, "Signed in as %s (%s). Saved in %s.", session.User.Name, session.User.Role, path)
}

// openSession signs in the named user, or else verifies token.
func openSession(in invocation, token string) (client.Session, error) {
	if len(in.arguments) > 0 {
		password, err := readPassword(in.Command, "Password")
		if err != nil {
			return client.Session{}, err
		}
		return in.client.SignIn(in.ctx, client.SignInRequest{Username: in.arguments[0], Password: password})
	}
	if token == "" {
		return client.Session{}, errors.New("give a user name, or an API token with --token-file")
	}
	session, err := in.client.GetSession(in.ctx)
	session.Token = token
	return session, err
}

// logOut keeps a saved API token, which has no session and may be the only copy of its secret.
func logOut(command *cobra.Command, _ []string) error {
	connection, err := loadProfile()
	if err != nil || connection.Token == "" {
		return err
	}
	apiClient, err := connection.newClient()
	if err != nil {
		return err
	}
	defer apiClient.Close()
	if err := apiClient.SignOut(command.Context()); err != nil && !apierror.HasCode(err, apierror.Unauthenticated) {
		return err
	}
	connection.Token = ""
	_, err = saveProfile(connection)
	return err
}

func printConsoleURL(in invocation) error {
	connection, err := resolveProfile()
	if err != nil {
		return err
	}
	readyIndex := slices.IndexFunc(connection.Addresses, func(address string) bool { return in.client.CheckReady(in.ctx, address) == nil })
	url, err := in.client.CreateSignInURL(in.ctx, connection.Addresses[max(readyIndex, 0)], consoleLinkLifetime)
	if err != nil {
		return err
	}
	return in.printResult(client.Link{URL: url}, func(table textTable) { table.addRow(url) })
}

// readPassword reads one line from standard input, without echo on a terminal. Passwords are never
// arguments, which other users can read.
func readPassword(command *cobra.Command, prompt string) (string, error) {
	var (
		password []byte
		err      error
	)
	if descriptor := int(os.Stdin.Fd()); term.IsTerminal(descriptor) {
		command.PrintErr(prompt + ": ")
		password, err = term.ReadPassword(descriptor)
		command.PrintErrln()
	} else {
		scanner := bufio.NewScanner(command.InOrStdin())
		scanner.Scan()
		password, err = scanner.Bytes(), scanner.Err()
	}
	if err != nil {
		return "", fmt.Errorf("read password: %w", err)
	}
	if len(password) == 0 {
		return "", errors.New("read password: the first line of standard input is empty")
	}
	return string(password), nil
}

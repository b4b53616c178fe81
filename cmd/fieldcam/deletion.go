package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
)

// newDeletingCommand returns a command whose change may delete footage. It says how much before it confirms that.
func newDeletingCommand(use, short string, validate cobra.PositionalArgs, run func(invocation, ...client.DeletionOption) error) *cobra.Command {
	var isConfirmed bool
	command := newClientCommand(use, short, validate, func(in invocation) error {
		for err := run(in); ; {
			refusal, isRefusal := errors.AsType[*apierror.Error](err)
			if !isRefusal || refusal.Deletion == nil {
				return err
			}
			if !isConfirmed && !term.IsTerminal(int(os.Stdin.Fd())) {
				return fmt.Errorf("%w with --yes", err)
			}
			in.PrintErrf("Warning: %s.\n", localizeTimes(err.Error()))
			if isConfirmed {
				in.PrintErrln("Confirmed by --yes.")
				return run(in, client.ConfirmDeletion)
			} else if !in.readConfirmation() {
				return errors.New("the deletion was not confirmed, so nothing was changed")
			}
			err = run(in, client.ConfirmShownDeletion(refusal.Deletion.Token))
		}
	})
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "do not ask before a change that deletes stored footage")
	return command
}

func (in invocation) readConfirmation() bool {
	in.PrintErr(`Type "yes" to delete this footage: `)
	answers := make(chan string, 1)
	go func() { // An interrupt ends in.ctx but not the read, which ends with the process.
		answer, _ := bufio.NewReader(in.InOrStdin()).ReadString('\n')
		answers <- answer
	}()
	select {
	case answer := <-answers:
		return strings.EqualFold(strings.TrimSpace(answer), "yes")
	case <-in.ctx.Done():
		return false
	}
}

package main

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
)

func init() {
	rootCommand.AddCommand(newCommandGroup("archive", `Manage the S3-compatible archive; "fieldcam status" shows its state`,
		newClientCommand("compare", "Start the daily search for missing and damaged objects now", cobra.NoArgs, func(in invocation) error {
			return in.printConfirmation(in.client.CompareArchive(in.ctx), `The comparison has started. "fieldcam status" shows its result.`)
		}),
		newDeletingCommand("take-over", "After a restore, declare the old cluster gone and apply retention to its objects", cobra.NoArgs,
			func(in invocation, options ...client.DeletionOption) error {
				return in.printConfirmation(in.client.TakeOverArchive(in.ctx, options...),
					"This cluster now has the old cluster's objects, holds and retention periods.")
			}),
	))
}

func formatArchiveStatus(archive *client.ArchiveStatus) string {
	comparison := "comparison pending"
	if archive.ComparedAt != 0 {
		comparison = "compared " + formatTimestamp(archive.ComparedAt)
	}
	return fmt.Sprintf("%s in %s objects, %s to upload, lag %v, %s", formatByteCount(archive.Bytes), humanize.Comma(archive.ObjectCount),
		formatByteCount(archive.PendingBytes), time.Duration(archive.LagSeconds)*time.Second, comparison)
}

package main

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/fieldcam/client"
)

func formatArchiveStatus(archive *client.ArchiveStatus) string {
	comparison := "comparison pending"
	if archive.ComparedAt != 0 {
		comparison = "compared " + formatTimestamp(archive.ComparedAt)
	}
	return fmt.Sprintf("%s in %s objects, %s to upload, lag %v, %s", formatByteCount(archive.Bytes), humanize.Comma(archive.ObjectCount),
		formatByteCount(archive.PendingBytes), time.Duration(archive.LagSeconds)*time.Second, comparison)
}

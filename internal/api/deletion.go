package api

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/recording/retention"
)

const confirmationParameter = "confirm_deletion"

// applyPolicyChange runs a change that may delete footage, and returns a suffix for its audit event.
func (c *call) applyPolicyChange(change func(isConfirmed bool) (retention.Deletion, error)) (auditSuffix string, err error) {
	isConfirmed := c.query.readBool(confirmationParameter)
	c.ctx = retention.WithShownDeletion(c.ctx, c.query.readString("deletion_token"))
	if c.query.err != nil {
		return "", c.query.err
	}
	deletion, err := change(isConfirmed)
	if errors.Is(err, retention.ErrUnconfirmed) {
		var horizon string
		if deletion.Horizon != 0 {
			horizon = "within " + english.Plural(int(math.Ceil(deletion.Horizon.Hours()/24)), "day", "") + " "
		}
		refusal := apierror.Errorf(apierror.Conflict, "%sthis change would permanently delete %s; nothing is changed until it is confirmed",
			horizon, formatDeletion(deletion))
		refusal.Deletion = &apierror.Deletion{
			CameraCount: deletion.CameraCount, Bytes: deletion.Bytes, VideoSeconds: int64(math.Ceil(deletion.VideoSeconds)),
			Incomplete: deletion.IsIncomplete || deletion.MayLoseEvents, Token: deletion.Token(),
		}
		return "", refusal
	}
	if err != nil || deletion == (retention.Deletion{}) {
		return "", err
	}
	return "; confirmed the deletion of " + formatDeletion(deletion), nil
}

func formatDeletion(deletion retention.Deletion) string {
	var parts []string
	if deletion.CameraCount > 0 {
		length := humanize.CommafWithDigits(deletion.VideoSeconds/time.Hour.Seconds(), 1) + " h"
		if deletion.VideoSeconds < time.Hour.Seconds() {
			length = (time.Duration(math.Ceil(deletion.VideoSeconds)) * time.Second).String()
		}
		parts = append(parts, fmt.Sprintf("%s (%s of video) of %s, captured from %s", humanize.Bytes(uint64(deletion.Bytes)), length,
			english.Plural(deletion.CameraCount, "camera", ""), formatPeriod(deletion.Times)))
	}
	if deletion.IsIncomplete {
		parts = append(parts, "an unknown amount of footage on nodes that do not answer")
	}
	if deletion.MayLoseEvents {
		parts = append(parts, "any alerts, bookmarks and audit events that the node has confirmed while it was unreachable, or that no other index node has received yet")
	}
	return strings.Join(parts, ", and ")
}

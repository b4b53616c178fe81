package api

import (
	"cmp"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/archive/driver"
)

func describeArchive(status *driver.Status) *client.ArchiveStatus {
	if status == nil {
		return nil
	}
	return &client.ArchiveStatus{
		Bytes: status.Bytes, ObjectCount: status.ObjectCount, PendingBytes: status.PendingBytes, LagSeconds: status.LagSeconds,
		MissingObjectCount: status.MissingObjectCount, KeyInBackup: status.KeyInBackup, AwaitsTakeOver: status.AwaitsTakeOver,
		ComparedAt: status.ComparedAt,
	}
}

func (s *Server) compareArchive(c *call) (noContent, error) {
	if err := c.requireAllGroups(); err != nil {
		return noContent{}, err
	}
	return c.auditSuccess(s.Recording.CompareArchive(c.ctx), "archive.compare", nil, "")
}

func (s *Server) takeOverArchive(c *call) (noContent, error) {
	isConfirmed := c.query.readBool(confirmationParameter)
	if err := cmp.Or(c.requireAllGroups(), c.query.err, s.requirePromoted()); err != nil {
		return noContent{}, err
	}
	if !isConfirmed {
		refusal := apierror.Errorf(apierror.Conflict, "this cluster would permanently delete the old cluster's archived footage as it "+
			"expires, which is unsafe in a drill or while the old cluster can run; nothing is changed until it is confirmed")
		refusal.Deletion = &apierror.Deletion{Incomplete: true}
		return noContent{}, refusal
	}
	return c.auditSuccess(s.Recording.TakeOverArchive(c.ctx), "archive.take_over", nil, "declared the old cluster gone")
}

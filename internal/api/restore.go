package api

import (
	"context"
	"errors"

	"github.com/dustin/go-humanize/english"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/restore"
)

// Quarantine is the part of cluster.Cluster that ends a restore.
type Quarantine interface {
	IsQuarantined() bool
	GetSplitNode() string
	Promote(context.Context) error
}

func (s *Server) getRestoreStatus(c *call) (client.RestoreStatus, error) {
	if err := c.requireAllGroups(); err != nil {
		return client.RestoreStatus{}, err
	}
	return client.RestoreStatus{Quarantined: s.Quarantine.IsQuarantined(), UnappliedChanges: s.UnappliedChanges.ListDescriptions()}, nil
}

func (s *Server) promoteCluster(c *call) (noContent, error) {
	if err := c.requireAllGroups(); err != nil {
		return noContent{}, err
	}
	err := s.Quarantine.Promote(c.ctx)
	if errors.Is(err, restore.ErrPromotionRefused) {
		err = apierror.Errorf(apierror.Conflict, "%v", err)
	}
	return c.auditSuccess(err, "cluster.promote", nil, "")
}

func (s *Server) dismissUnappliedChanges(c *call) (noContent, error) {
	if err := c.requireAllGroups(); err != nil {
		return noContent{}, err
	}
	count, err := s.UnappliedChanges.Dismiss(c.ctx)
	return c.auditSuccess(err, "cluster.dismiss", nil, english.Plural(count, "change", "")+" after the backup")
}

// requirePromoted refuses a change that lets footage be deleted.
func (s *Server) requirePromoted() error {
	if s.Quarantine.IsQuarantined() {
		return apierror.Errorf(apierror.Conflict, "%v", restore.ErrQuarantined)
	}
	return s.requireNoSplit()
}

// requireNoSplit refuses a step that declares the nodes of a second running cluster gone.
func (s *Server) requireNoSplit() error {
	if name := s.Quarantine.GetSplitNode(); name != "" {
		return apierror.Errorf(apierror.Conflict, "node %q runs in a second cluster; stop the nodes of one of the two clusters first", name)
	}
	return nil
}

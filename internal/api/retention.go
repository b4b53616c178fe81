package api

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/incident"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/textmatch"
	"example.com/fieldcam/internal/timetext"
)

// maxRetentionDays is 100 years.
const maxRetentionDays = 36_525

func (s *Server) setRetention(c *call, request client.RetentionRequest) (noContent, error) {
	if request.RetentionSeconds < 0 {
		return noContent{}, apierror.Errorf(apierror.Invalid, "retention_s %d is negative", request.RetentionSeconds)
	}
	if days := request.RetentionSeconds / int64(timetext.Day/time.Second); days > maxRetentionDays {
		return noContent{}, apierror.Errorf(apierror.Invalid, "a retention of %d days is more than the limit of 100 years", days)
	}
	name, err := s.findPathGroup(c)
	if err != nil {
		return noContent{}, err
	}
	rule := retention.Rule{Group: name, Period: time.Duration(request.RetentionSeconds) * time.Second}
	detail := "never delete footage"
	if rule.Period > 0 {
		detail = fmt.Sprintf("delete footage after %.4g days (%d s)", rule.Period.Hours()/24, request.RetentionSeconds)
	}
	suffix, err := c.applyPolicyChange(func(isConfirmed bool) (retention.Deletion, error) {
		return s.Recording.SetRetention(c.ctx, rule, isConfirmed)
	})
	return c.auditSuccess(err, "retention.set", &fleet.Camera{Group: name}, detail+suffix)
}

func (s *Server) confirmRetention(c *call) (noContent, error) {
	if err := cmp.Or(c.requireAllGroups(), s.requirePromoted()); err != nil {
		return noContent{}, err
	}
	pause := s.Recording.Status().DeletionPause
	suffix, err := c.applyPolicyChange(func(isConfirmed bool) (retention.Deletion, error) {
		return s.Recording.ResumeDeletion(c.ctx, isConfirmed)
	})
	return c.auditSuccess(err, "retention.confirm", nil, strings.TrimSuffix(pause, ".")+suffix)
}

// listVisibleCameras returns those cameras of hold that are in the caller's groups.
func (c *call) listVisibleCameras(hold retention.Hold) []*fleet.Camera {
	isHidden := func(camera *fleet.Camera) bool { return !c.principal.CoversGroup(camera.Group) }
	return slices.DeleteFunc(convertSlice(hold.Cameras, c.server.getHeldCamera), isHidden)
}

// getHeldCamera allows for a hold that reaches this node's cache just before its camera does.
func (s *Server) getHeldCamera(id media.CameraID) *fleet.Camera {
	if camera := s.Fleet.GetCamera(id); camera != nil {
		return camera
	}
	return &fleet.Camera{ID: id, Group: auth.AllGroups}
}

func (s *Server) listHolds(c *call) (client.HoldList, error) {
	containsSearch := textmatch.NewPhrase(c.query.readString("search")).OccursIn
	list := client.HoldList{Holds: []client.Hold{}}
	for _, hold := range c.addFormerNames(convertSlice(s.Recording.ListHolds(), c.describeHold)) {
		texts := slices.Concat([]string{hold.CaseNumber, hold.Note}, hold.CameraNames, slices.Concat(hold.FormerCameraNames...))
		if slices.ContainsFunc(texts, containsSearch) && len(hold.Cameras) > 0 {
			list.Holds = append(list.Holds, hold)
		}
	}
	return list, c.query.err
}

func (s *Server) addHold(c *call, request client.NewHold) (client.Hold, error) {
	if c.query.checkPeriod(request.TimeRange); c.query.err != nil {
		return client.Hold{}, c.query.err
	}
	cameras, err := c.findCameras(request.Cameras)
	if err != nil {
		return client.Hold{}, err
	}
	ctx := control.WithPrecondition(c.ctx, fleet.GetRevisionKey(), func(control.Entry) error {
		if err := s.Store.Sync(c.ctx); err != nil {
			return err
		}
		_, err := c.findCameras(request.Cameras)
		return err
	})
	hold, err := s.Recording.AddHold(ctx, retention.Hold{
		CaseNumber: request.CaseNumber, Cameras: convertSlice(cameras, getCameraID), TimeRange: request.TimeRange,
		Note: request.Note, CreatedBy: c.principal.Name,
	})
	if err != nil {
		return client.Hold{}, err
	}
	s.auditHold(c, "hold.add", hold, "")
	result := c.addFormerNames([]client.Hold{c.describeHold(hold)})[0]
	for i, gaps := range s.Recording.ListDeletedFootage(c.ctx, hold) {
		for _, gap := range gaps {
			result.Missing = append(result.Missing, client.CameraGap{Camera: hold.Cameras[i], ReplayGap: describeGap(gap)})
		}
	}
	return result, nil
}

func (s *Server) releaseHold(c *call) (noContent, error) {
	if err := cmp.Or(s.Store.Sync(c.ctx), s.requirePromoted()); err != nil {
		return noContent{}, err
	}
	id, holds := c.request.PathValue("hold"), s.Recording.ListHolds()
	index := slices.IndexFunc(holds, func(hold retention.Hold) bool { return hold.ID == id })
	if index < 0 || len(c.listVisibleCameras(holds[index])) == 0 {
		return noContent{}, apierror.Errorf(apierror.NotFound, "hold %q does not exist or is outside your camera groups", id)
	}
	if c.describeHold(holds[index]).Partial {
		return noContent{}, apierror.Errorf(apierror.Forbidden,
			"hold %q also covers cameras outside your groups; only a supervisor of all its cameras can release it", id)
	}
	suffix, err := c.applyPolicyChange(func(isConfirmed bool) (retention.Deletion, error) {
		return s.Recording.ReleaseHold(c.ctx, id, isConfirmed)
	})
	if err != nil {
		return noContent{}, err
	}
	s.auditHold(c, "hold.release", holds[index], suffix)
	return noContent{}, nil
}

func (s *Server) auditHold(c *call, action string, hold retention.Hold, suffix string) {
	detail := fmt.Sprintf("hold %s, case %s, %s", hold.ID, hold.CaseNumber, formatPeriod(hold.TimeRange)) + suffix
	for _, id := range hold.Cameras {
		c.auditChange(action, s.getHeldCamera(id), detail)
	}
}

// addFormerNames sets FormerCameraNames in holds, and returns them. They are listed even if the audit log cannot be read.
func (c *call) addFormerNames(holds []client.Hold) []client.Hold {
	start := media.Timestamp(math.MaxInt64)
	for _, hold := range holds {
		start = min(start, hold.Start)
	}
	renamings, err := incident.ReadRenamings(c.ctx, c.server.Audit, start)
	if err != nil {
		c.server.Logger.Warn("cannot read the former names of held cameras", "error", err)
	}
	for holdIndex, hold := range holds {
		names := make([][]string, len(hold.Cameras))
		for index, camera := range hold.Cameras {
			names[index] = append([]string{}, renamings.ListFormerNames(camera, hold.CameraNames[index], hold.Start)...)
			if len(names[index]) > 0 {
				holds[holdIndex].FormerCameraNames = names
			}
		}
	}
	return holds
}

// describeHold returns the caller's part of hold.
func (c *call) describeHold(hold retention.Hold) client.Hold {
	cameras := c.listVisibleCameras(hold)
	var expiredBefore media.Timestamp
	for _, camera := range cameras {
		expiredBefore = max(expiredBefore, hold.FindExpiryEnd(camera.ID))
	}
	return client.Hold{
		ID: hold.ID,
		NewHold: client.NewHold{
			CaseNumber: hold.CaseNumber,
			Cameras:    convertSlice(cameras, getCameraID),
			TimeRange:  hold.TimeRange,
			Note:       hold.Note,
		},
		CameraNames:   convertSlice(cameras, func(camera *fleet.Camera) string { return camera.Name }),
		Partial:       len(cameras) < len(hold.Cameras),
		CreatedBy:     hold.CreatedBy,
		CreatedAt:     hold.CreatedAt,
		ExpiredBefore: expiredBefore,
	}
}

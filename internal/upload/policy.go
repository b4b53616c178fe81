package upload

import (
	"cmp"
	"context"
	"errors"
	"time"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// Mode says when a camera uploads over metered links.
type Mode string

const (
	// Continuous uploads all footage at once.
	Continuous Mode = "continuous"
	// OnDemand uploads while someone watches, an alert is open, or the footage is requested.
	OnDemand Mode = "on_demand"
)

// Default and limits of Settings.
const (
	DefaultUploadWithin = 24 * time.Hour
	MinUploadWithin     = time.Minute
	MaxUploadWithin     = 90 * 24 * time.Hour
	MinModemBudgetBytes = 1_000_000
	MaxModemBudgetBytes = 1_000_000_000_000_000
)

// The control key prefixes of the settings. A group's name or a camera's ID follows.
const (
	GroupKeyPrefix  = "upload/groups/"
	CameraKeyPrefix = "upload/cameras/"
)

// Settings are those of a group, or a camera's override. An absent field of a camera has its group's value, and an absent field of a
// group has the default.
type Settings struct {
	Mode Mode `json:"mode,omitempty"`
	// UploadWithin is the age from which footage uploads over metered links under any Mode.
	UploadWithin time.Duration `json:"upload_within_ns,omitempty"`
	// ModemBudgetBytes is each metered modem's allowance for a calendar month in UTC. A value of 0 means that there is no limit.
	ModemBudgetBytes *int64 `json:"modem_budget_bytes,omitempty"`
}

// Policy is the result of a camera's Settings, those of its group, and the group's retention period.
type Policy struct {
	OnDemand     bool
	UploadWithin time.Duration
	// ModemBudgetBytes is 0 if there is no limit.
	ModemBudgetBytes int64
}

var (
	groupSchema  = control.Schema[Settings]{Prefix: GroupKeyPrefix, Version: 1}
	cameraSchema = control.Schema[Settings]{Prefix: CameraKeyPrefix, Version: 1}
)

func (s Settings) validate() error {
	switch budget := s.ModemBudgetBytes; {
	case s.Mode != "" && s.Mode != Continuous && s.Mode != OnDemand:
		return apierror.Errorf(apierror.Invalid, "policy %q is neither %q nor %q", s.Mode, Continuous, OnDemand)
	case s.UploadWithin != 0 && (s.UploadWithin < MinUploadWithin || s.UploadWithin > MaxUploadWithin):
		return apierror.Errorf(apierror.Invalid, "upload_within of %v is not between 1 minute and %.0f days", s.UploadWithin, MaxUploadWithin.Hours()/24)
	case budget != nil && *budget != 0 && (*budget < MinModemBudgetBytes || *budget > MaxModemBudgetBytes):
		return apierror.Errorf(apierror.Invalid, "a monthly budget of %d bytes is not between 1 MB and 1 PB; 0 means no limit", *budget)
	}
	return nil
}

// resolvePolicy leaves footage at least half of retention, unless that is 0, on the nodes.
func resolvePolicy(camera, group Settings, retention time.Duration) Policy {
	policy := Policy{
		OnDemand:     cmp.Or(camera.Mode, group.Mode) == OnDemand,
		UploadWithin: cmp.Or(camera.UploadWithin, group.UploadWithin, DefaultUploadWithin),
	}
	if retention > 0 {
		policy.UploadWithin = min(policy.UploadWithin, retention/2)
	}
	if budget := cmp.Or(camera.ModemBudgetBytes, group.ModemBudgetBytes); budget != nil {
		policy.ModemBudgetBytes = *budget
	}
	return policy
}

// GetGroupSettings returns what is set for group.
func (s *Service) GetGroupSettings(group string) Settings {
	row, _ := s.groups.Get(group)
	return row.Value
}

// GetCameraSettings returns the override of camera.
func (s *Service) GetCameraSettings(camera media.CameraID) Settings {
	row, _ := s.overrides.Get(formatRowName(camera))
	return row.Value
}

// ListConfiguredGroups returns the names of the groups that have settings.
func (s *Service) ListConfiguredGroups() (groups []string) {
	for _, row := range s.groups.Rows() {
		groups = append(groups, row.Name)
	}
	return groups
}

// GetGroupPolicy returns the policy of those cameras of group that have no override.
func (s *Service) GetGroupPolicy(group string) Policy { return s.getPolicy(Settings{}, group) }

// GetPolicy returns the policy of camera.
func (s *Service) GetPolicy(camera media.CameraID) Policy {
	group, _ := s.config.FindGroup(camera)
	return s.getPolicy(s.GetCameraSettings(camera), group)
}

func (s *Service) getPolicy(override Settings, group string) Policy {
	s.mutex.Lock()
	retention := s.retentionByGroup[group]
	s.mutex.Unlock()
	return resolvePolicy(override, s.GetGroupSettings(group), retention)
}

// SetGroupSettings replaces the settings of group.
func (s *Service) SetGroupSettings(ctx context.Context, group string, settings Settings) error {
	return s.commitSettings(ctx, groupSchema, group, settings)
}

// SetCameraSettings replaces the override of camera.
func (s *Service) SetCameraSettings(ctx context.Context, camera media.CameraID, settings Settings) error {
	return s.commitSettings(ctx, cameraSchema, formatRowName(camera), settings)
}

func (s *Service) commitSettings(ctx context.Context, schema control.Schema[Settings], name string, settings Settings) error {
	if err := settings.validate(); err != nil {
		return err
	}
	op := schema.PutOp(name, settings)
	if settings == (Settings{}) {
		op = schema.DeleteOp(name)
	}
	for { // The operations that ctx adds to the commit can conflict.
		if _, err := s.config.Store.Commit(ctx, op); !errors.Is(err, control.ErrConflict) {
			return err
		}
	}
}

package directory

import (
	"fmt"
	"slices"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/cluster/mesh"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/wire"
)

const (
	// noVideoTimeout is the time without a video frame after which a connected camera is no_video.
	noVideoTimeout = 5 * time.Second
	// maxCurrentFixAge is the age beyond which a position is only the last known one. The console has the same limit.
	maxCurrentFixAge = 15 * time.Second
)

// CameraStates lists every state, the working ones first.
var CameraStates = []client.CameraState{
	client.CameraLive, client.CameraStandby, client.CameraWeakLink, client.CameraRateLimited, client.CameraNoVideo,
	client.CameraUnknown, client.CameraOffline, client.CameraNeverConnected, client.CameraRevoked, client.CameraEnded,
}

func findStateIndex(state client.CameraState) int { return slices.Index(CameraStates, state) }

// Observation is a camera's status, with what is needed to interpret it.
type Observation struct {
	Status Status
	Exists bool
	// IsUnknown means that the camera may be connected although Status says otherwise, because its owner's statuses are missing.
	IsUnknown bool
	// IsPartial is that of the Directory which answered.
	IsPartial bool
}

// conditions are the inputs of a camera's state that all cameras share.
type conditions struct {
	hasQuorum bool
	// isCutOff is set on an index node with no quorum that reaches no other one, if further nodes may be running without it.
	isCutOff bool
	// unheardNodes may be running, and the table has no recent heartbeat of them. It is sorted.
	unheardNodes []mesh.NodeID
	// runningMembers is set only without a quorum.
	runningMembers []mesh.Member
}

// classifyCamera joins the ownership record, which may be nil, and the owner's status.
func (d *Directory) classifyCamera(camera media.CameraID, observed *Observation, owned *record.Record, shared *conditions) (
	state client.CameraState, isAwaitingKey bool,
) {
	status := &observed.Status
	switch {
	case owned == nil && d.config.HasKnownFootage(camera):
		return client.CameraOffline, false
	case owned == nil:
		return client.CameraNeverConnected, false
	case owned.Revoked:
		return client.CameraRevoked, false
	case owned.EnrolledSpool == 0 && owned.KeyGeneration > 1 && (status.LastContact != 0 ||
		!owned.Revision.HasLaterLineageThan(owned.KeyRevision) && d.config.HasKnownFootage(camera)):
		return client.CameraOffline, true
	// Without a quorum, a camera that has only one member left stays in contact with it, but none of its video is shown or saved.
	case status.Connected && (shared.hasQuorum || shared.countRunningMembers(owned) >= 2):
		return classifyConnected(status), false
	case observed.IsUnknown:
		return client.CameraUnknown, false
	case owned.EnrolledSpool != 0 || status.LastContact != 0 || d.config.HasKnownFootage(camera):
		return client.CameraOffline, false
	}
	return client.CameraNeverConnected, false
}

func (c *conditions) countRunningMembers(owned *record.Record) int {
	return len(slices.DeleteFunc(owned.ListMembers(), func(member mesh.Member) bool { return !slices.Contains(c.runningMembers, member) }))
}

// classifyConnected tells why a connected camera's main video is missing, if it is.
func classifyConnected(status *Status) client.CameraState {
	switch {
	case hasRecentVideo(status) && !status.Agent.LowRate:
		return client.CameraLive
	case !isCapturing(status):
		return client.CameraNoVideo
	case isDeferring(status) && !hasRecentVideo(status):
		return client.CameraStandby
	case status.Agent.RateLimitKbps > 0:
		return client.CameraRateLimited
	default:
		return client.CameraWeakLink
	}
}

func hasRecentVideo(status *Status) bool {
	return status.LastContact.Sub(status.LastVideo) < noVideoTimeout
}

func isDeferring(status *Status) bool {
	return status.Agent.Upload != nil && status.Agent.Upload.Deferral != 0
}

func isCapturing(status *Status) bool {
	// The reported age is rounded down and a report old, so it lags the age of the video by up to 2 s.
	details := status.Agent.Details
	return details != nil && details.SourceError == "" && time.Duration(status.Agent.CaptureAgeSeconds)*time.Second < noVideoTimeout/2
}

func getBacklogBytes(status *Status) int64 {
	return max(int64(status.Agent.BacklogBytes), status.OrphanedBytes)
}

func isOverBudget(status *Status) bool {
	return status.Agent.Upload != nil && slices.ContainsFunc(status.Agent.Upload.Budgets, wire.ModemBudget.IsExhausted)
}

func listModemsOverBudget(status *Status) (names []string) {
	if status.Agent.Upload != nil {
		for position, budget := range status.Agent.Upload.Budgets {
			if budget.IsExhausted() && position < len(status.Agent.Modems) {
				names = append(names, status.Agent.Modems[position].Name)
			}
		}
	}
	return names
}

// IsLastKnown reports whether a camera's latest position is not its current one.
func IsLastKnown(isConnected bool, positionTime, now media.Timestamp) bool {
	return !isConnected || now.Sub(positionTime) > maxCurrentFixAge
}

// DescribeCamera joins this node's registry, ownership record and upload policy with observed.
func (d *Directory) DescribeCamera(camera *fleet.Camera, observed *Observation) client.Camera {
	status, shared := &observed.Status, d.conditions.Load()
	description := client.Camera{
		ID: camera.ID, Name: camera.Name, Group: camera.Group, ExternalID: camera.ExternalID,
		Provisional: status.Provisional, LastContact: status.LastContact, LastVideo: status.LastVideo,
		BacklogBytes: getBacklogBytes(status), BacklogOrphanedOn: status.OrphanedOn, SpoolFull: status.Agent.SpoolFull,
	}
	if status.PositionTime != 0 {
		description.Position, description.PositionTime = new(status.Position), status.PositionTime
		description.PositionLastKnown = IsLastKnown(status.Connected, status.PositionTime, d.getClusterTime())
	}
	if details := status.Agent.Details; details != nil {
		description.AgentVersion, description.AudioError = details.Version, details.AudioError
		description.SourceError, description.LowSourceError, description.SpoolError = details.SourceError, details.LowSourceError, details.SpoolError
	}
	description.Management = ClassifyManagement(camera, status.Agent.Details)
	if status.Connected {
		description.RateLimitKbps, description.LowRate = status.Agent.RateLimitKbps, status.Agent.LowRate
	}
	d.describeUploads(&description, status)
	owned, _ := d.config.LookupRecord(camera.ID)
	description.Gateway = describeGatewaySource(camera.Source, owned)
	// Until a session's details arrive, the delay is not known either.
	description.SourceDelayUnknown = camera.Source != nil && (status.Agent.Details == nil || status.Agent.Details.IsDelayUnknown)
	description.State, description.AwaitingKey = d.classifyCamera(camera.ID, observed, owned, shared)
	describeCaller(&description, camera.GetCallerLink())
	if owned != nil {
		description.Withheld = owned.Withheld
		for _, spool := range owned.ProvisionalSpools {
			description.ProvisionalDevices = append(description.ProvisionalDevices, FormatDevice(spool))
		}
		description.AwaitingApproval = description.State == client.CameraOffline && !description.AwaitingKey &&
			len(owned.ProvisionalSpools) > 0 && owned.AdmitsOnlyEnrolledSpool(shared.hasQuorum)
	}
	return description
}

func (d *Directory) describeUploads(description *client.Camera, status *Status) {
	policy := d.config.GetUploadPolicy(description.ID)
	if policy.OnDemand {
		description.UploadPolicy = "on_demand"
	}
	uploads := status.Agent.Upload
	if uploads == nil {
		description.PolicyUnsupported = status.AgentReportedAt != 0 && (policy.OnDemand || policy.ModemBudgetBytes > 0)
		return
	}
	if uploads.Deferral != 0 {
		description.UploadDeferred, description.UploadOverride = uploads.Deferral.String(), uploads.Override.String()
	}
	description.ModemsOverBudget = listModemsOverBudget(status)
}

// FormatDevice names a spool. Operators know it as the device that holds it.
func FormatDevice(spool media.SpoolID) string { return fmt.Sprintf("%016x", uint64(spool)) }

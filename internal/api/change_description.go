package api

import (
	"fmt"
	"slices"
	"strings"

	"example.com/fieldcam/internal/archive"
	"example.com/fieldcam/internal/audit/outbox"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/gateway/registry"
	"example.com/fieldcam/internal/ownership/record"
	"example.com/fieldcam/internal/recording/retention"
	"example.com/fieldcam/internal/rollout"
	"example.com/fieldcam/internal/settings/desired"
	"example.com/fieldcam/internal/upload"
	"example.com/fieldcam/internal/webhook"
)

// The key prefixes of objects whose packages export none.
const (
	userKeys      = "auth/users/"
	tokenKeys     = "auth/tokens/"
	holdKeys      = "recording/holds/"
	retentionKeys = "recording/retention/"
)

// maxNamedHoldCameras keeps a hold and the longest names of its cameras within one commit.
const maxNamedHoldCameras = 4000

// keysByAction has the key prefix of the objects that each action changes. Its commits also write counters.
var keysByAction = map[string]string{
	"camera.add":         fleet.CameraKeyPrefix,
	"camera.update":      fleet.CameraKeyPrefix,
	"camera.delete":      fleet.CameraKeyPrefix,
	createLinkAction:     fleet.CameraKeyPrefix,
	bindLinkAction:       fleet.CameraKeyPrefix,
	endLinkAction:        fleet.CameraKeyPrefix,
	"camera.rotate":      record.KeyPrefix,
	rotateAgentKeyAction: record.KeyPrefix,
	"camera.revoke":      record.KeyPrefix,
	"device.approve":     record.KeyPrefix,
	"footage.approve":    record.KeyPrefix,
	requestFootageAction: upload.RequestKeyPrefix,
	cancelRequestAction:  upload.RequestKeyPrefix,
	groupUploadAction:    upload.GroupKeyPrefix,
	cameraUploadAction:   upload.CameraKeyPrefix,
	changeSettingsAction: desired.KeyPrefix,
	"gateway.add":        registry.KeyPrefix,
	"gateway.revoke":     registry.KeyPrefix,
	createShareAction:    auth.ShareLinkKeyPrefix,
	revokeShareAction:    auth.ShareLinkKeyPrefix,
	saveLayoutAction:     layoutKeys,
	deleteLayoutAction:   layoutKeys,
	addOriginAction:      originKeys,
	removeOriginAction:   originKeys,
	"hold.add":           holdKeys,
	"hold.release":       holdKeys,
	"retention.set":      retentionKeys,
	"retention.confirm":  control.RestoreSchema.Prefix,
	"cluster.promote":    control.SeedSchema.Prefix,
	"cluster.dismiss":    "restore/unapplied/",
	"archive.compare":    archive.HeadKey,
	"archive.take_over":  archive.HeadKey,
	"user.add":           userKeys,
	"user.update":        userKeys,
	"user.delete":        userKeys,
	"token.create":       tokenKeys,
	"token.revoke":       tokenKeys,
	addWebhookAction:     webhook.KeyPrefix,
	updateWebhookAction:  webhook.KeyPrefix,
	rotateWebhookAction:  webhook.KeyPrefix,
	deleteWebhookAction:  webhook.KeyPrefix,
	addReleaseAction:     rollout.ReleaseKeyPrefix,
	deleteReleaseAction:  rollout.ReleaseKeyPrefix,
	startRolloutAction:   rollout.KeyPrefix,
	pauseRolloutAction:   rollout.KeyPrefix,
	resumeRolloutAction:  rollout.KeyPrefix,
	cancelRolloutAction:  rollout.KeyPrefix,
	advanceRolloutAction: rollout.KeyPrefix,
	"node.drain":         control.NodeSchema.Prefix,
	"node.remove":        control.NodeSchema.Prefix,
}

// findAction returns the action of op, which differs from the route's in the steps before a deletion and in an import.
func (ch *change) findAction(op control.Op) string {
	switch {
	case ch.action == "camera.delete" && strings.HasPrefix(op.Key, record.KeyPrefix):
		return "camera.revoke"
	case ch.action == "node.remove" && op.Action == control.ActionPut:
		return "node.drain"
	case ch.action == "camera.add":
		if camera, isCamera := fleet.ParseCameraOp(op); isCamera && ch.call.server.Fleet.GetCamera(camera.ID) != nil {
			return "camera.update"
		}
	}
	return ch.action
}

// describeOp returns the audit event of op, if op changes an object of the request.
func (ch *change) describeOp(op control.Op) (event outbox.Event, isObject bool) {
	s, request := ch.call.server, ch.call.request
	event.Action = ch.findAction(op)
	prefix := keysByAction[event.Action]
	name, isObject := strings.CutPrefix(op.Key, prefix)
	if !isObject || op.Action == control.ActionCheck {
		return outbox.Event{}, false
	}
	switch prefix {
	case fleet.CameraKeyPrefix:
		camera, _ := fleet.ParseCameraOp(op)
		event.Cameras = []outbox.Camera{{ID: camera.ID, Name: camera.Name, Group: camera.Group}}
		if op.Action == control.ActionDelete {
			event.Cameras[0] = s.outbox.DescribeCamera(camera.ID)
		}
	case record.KeyPrefix:
		id, _ := record.ParseKey(op.Key)
		event.Cameras, event.Detail = []outbox.Camera{s.outbox.DescribeCamera(id)}, request.URL.RawQuery
	case holdKeys:
		hold := s.findChangedHold(name, op)
		if len(hold.Cameras) > maxNamedHoldCameras {
			event.CameraIDs = hold.Cameras
		} else {
			event.Cameras = convertSlice(hold.Cameras, s.outbox.DescribeCamera)
		}
		event.Detail = fmt.Sprintf("hold %s, case %s, %s", name, hold.CaseNumber, formatPeriod(hold.TimeRange))
	case upload.CameraKeyPrefix, upload.RequestKeyPrefix:
		id, _ := parseCameraID(name)
		event.Cameras, event.Detail = []outbox.Camera{s.outbox.DescribeCamera(id)}, fmt.Sprintf("%s %.200s", request.PathValue("request"), ch.call.body)
	case desired.KeyPrefix:
		id, _ := parseCameraID(name)
		event.Cameras, event.Detail = []outbox.Camera{s.outbox.DescribeCamera(id)}, desired.DescribeOp(op)
	case retentionKeys, upload.GroupKeyPrefix:
		event.Cameras, event.Detail = []outbox.Camera{{Group: name}}, fmt.Sprintf("%.200s %s", ch.call.body, request.URL.RawQuery)
	case auth.ShareLinkKeyPrefix:
		link, isStored := auth.ParseShareLinkOp(op)
		if !isStored { // The commit also deletes links that expired long ago.
			return outbox.Event{}, false
		}
		event.Cameras, event.Detail = convertSlice(link.Cameras, s.outbox.DescribeCamera), formatShareLink(&link)
	case webhook.KeyPrefix:
		event.Detail = webhook.DescribeOp(op)
	case rollout.KeyPrefix:
		if op.Action == control.ActionDelete { // A new rollout replaces one that has ended.
			return outbox.Event{}, false
		}
		event.Detail = "rollout " + name
	case registry.KeyPrefix, originKeys, rollout.ReleaseKeyPrefix:
		event.Detail = name
	case userKeys, tokenKeys:
		event.Detail = name
		if user, err := (control.Codec[auth.User]{Version: 1}).Decode(op.Value); err == nil { // A token has the same Account.
			event.Detail = fmt.Sprintf("%s, disabled: %t", formatAccount(user.Account), user.Disabled)
		}
	default:
		event.Detail = fmt.Sprintf("%s %.200s %s", request.PathValue("node"), ch.call.body, request.URL.RawQuery)
	}
	event.Detail = strings.TrimSpace(event.Detail)
	return event, true
}

func (s *Server) findChangedHold(id string, op control.Op) retention.Hold {
	hold, err := control.Codec[retention.Hold]{Version: 1}.Decode(op.Value)
	if err != nil { // A deletion has no value.
		holds := s.Recording.ListHolds()
		if index := slices.IndexFunc(holds, func(hold retention.Hold) bool { return hold.ID == id }); index >= 0 {
			return holds[index]
		}
	}
	return hold
}

package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/settings"
	"example.com/fieldcam/internal/wire"
)

const (
	changeSettingsAction = "agent.settings"
	// listSettingsTimeout is how long a description of a camera's settings waits for its agent.
	listSettingsTimeout = 4 * time.Second
)

func (s *Server) changeAgentSettings(c *call, request client.SettingsChange) (client.SettingsChangeResult, error) {
	result := client.SettingsChangeResult{Changed: []client.ChangedSettings{}, Skipped: []client.SkippedSettings{}}
	change := settings.Change{Set: request.Set, Reset: request.Reset, MayInterrupt: request.Interrupt}
	if err := change.Validate(); err != nil {
		return result, apierror.Errorf(apierror.Invalid, "%v", err)
	}
	agents, err := c.selectAgents(request.AgentSelection)
	if err != nil {
		return result, err
	}
	var cameras []*fleet.Camera
	isSelected := map[media.CameraID]bool{}
	for _, agent := range agents {
		switch err := agent.checkManageable(); {
		case isSelected[agent.ID]:
		case err == nil:
			cameras = append(cameras, agent.Camera)
		case len(request.Cameras) == 1:
			return result, err
		default:
			result.Skipped = append(result.Skipped, client.SkippedSettings{ID: agent.ID, Name: agent.Name, Reason: err.Error()})
		}
		isSelected[agent.ID] = true
	}
	revisions, err := s.AgentSettings.ApplyChange(c.ctx, convertSlice(cameras, getCameraID), change)
	description := change.String()
	for index, revision := range revisions {
		c.auditChange(changeSettingsAction, cameras[index], fmt.Sprintf("revision %d: %s", revision.Number, description))
		result.Changed = append(result.Changed, client.ChangedSettings{ID: cameras[index].ID, Revision: revision.Number})
	}
	if err != nil && len(revisions) > 0 { // A client must not repeat it by itself, as it does a superseded request.
		return result, apierror.Errorf(apierror.Conflict, "%d of the %d cameras have the change; repeat it for all of them: %v", len(revisions), len(cameras), err)
	}
	return result, err
}

func (s *Server) getCameraSettings(c *call) (client.CameraSettings, error) {
	camera, err := c.findPathCamera()
	if err != nil {
		return client.CameraSettings{}, err
	}
	if camera.Source != nil {
		return client.CameraSettings{}, errGatewayCamera
	}
	var result client.CameraSettings
	effective, err := s.fetchEffectiveSettings(c.ctx, camera.ID)
	if err != nil {
		result.AgentError = err.Error()
	}
	observed := s.Directory.Observe(c.ctx, camera.ID)
	if observed.IsPartial {
		c.markLocalAnswer()
	}
	result.Status = s.describeSettings(camera.ID, observed.Status.Agent.Details)
	document := s.AgentSettings.GetDocument(camera.ID)
	for _, name := range settings.Names {
		setting := client.Setting{Name: name}
		if value, isSet := document.Values[name]; isSet {
			setting.Desired = settings.FormatValue(name, value.Text)
		}
		if index := slices.IndexFunc(effective, func(other settings.Setting) bool { return other.Name == name }); index >= 0 {
			setting.Effective, setting.Origin = effective[index].Value, string(effective[index].Origin)
		}
		result.Settings = append(result.Settings, setting)
	}
	return result, nil
}

func (s *Server) fetchEffectiveSettings(ctx context.Context, camera media.CameraID) (effective []settings.Setting, err error) {
	ctx, cancel := context.WithTimeout(ctx, listSettingsTimeout)
	defer cancel()
	answer, err := s.Management.Call(ctx, camera, settings.ListMethod, nil)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("the agent did not answer within %v", listSettingsTimeout)
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(answer, &effective); err != nil {
		return nil, fmt.Errorf("read the agent's settings: %w", err)
	}
	return effective, nil
}

// describeSettings returns nil for a camera whose settings have never been changed. details may be nil.
func (s *Server) describeSettings(camera media.CameraID, details *wire.AgentDetails) *client.SettingsStatus {
	desired, report := s.AgentSettings.GetRevision(camera), settings.ParseReport(details.GetReport(wire.TopicSettings).Data)
	state := report.GetState(desired)
	if state == "" {
		return nil
	}
	status := &client.SettingsStatus{State: client.SettingsState(state), DesiredRevision: desired.Number, AppliedRevision: report.Applied.Number}
	if state == report.State {
		status.Detail = report.Detail
	}
	return status
}

func readSettingsFilter(c *call, name string) agentCondition {
	states := readParameter(&c.query, name, fmt.Sprintf("one of %q, or several with commas", client.SettingsStates), func(text string) ([]string, bool) {
		states := strings.Split(text, ",")
		return states, !slices.ContainsFunc(states, func(state string) bool { return !slices.Contains(client.SettingsStates, client.SettingsState(state)) })
	})
	return func(camera *fleet.Camera, details *wire.AgentDetails) bool {
		status := c.server.describeSettings(camera.ID, details)
		return status != nil && slices.Contains(states, string(status.State))
	}
}

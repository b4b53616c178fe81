package api

import (
	"maps"
	"slices"
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/directory"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/textmatch"
	"example.com/fieldcam/internal/wire"
)

// agentCondition is a filter of the camera list. details is nil if the camera's agent has never reported.
type agentCondition func(camera *fleet.Camera, details *wire.AgentDetails) bool

// agentFilters has the filters of the camera list that need an agent's details, by query parameter. Each reads its parameter,
// which is not empty, and may return nil.
var agentFilters = map[string]func(c *call, name string) agentCondition{
	"agent_version": readVersionFilter,
	"error": func(c *call, name string) agentCondition {
		return matchAgentError(textmatch.Fold(c.query.readString(name)))
	},
	"has_error":  readHasErrorFilter,
	"management": readManagementFilter,
	"settings":   readSettingsFilter,
}

func readAgentConditions(c *call) (conditions []agentCondition) {
	for _, name := range slices.Sorted(maps.Keys(agentFilters)) {
		if c.query.readString(name) == "" {
			continue
		}
		if condition := agentFilters[name](c, name); condition != nil {
			conditions = append(conditions, condition)
		}
	}
	return conditions
}

func (s *Server) meetsAgentConditions(camera *fleet.Camera, conditions []agentCondition) bool {
	if len(conditions) == 0 {
		return true
	}
	details := s.Directory.GetAgentDetails(camera.ID)
	return !slices.ContainsFunc(conditions, func(isMet agentCondition) bool { return !isMet(camera, details) })
}

func readVersionFilter(c *call, name string) agentCondition {
	version, isNegated := strings.CutPrefix(c.query.readString(name), "!")
	return func(_ *fleet.Camera, details *wire.AgentDetails) bool {
		return details != nil && (details.Version == version) != isNegated
	}
}

func readHasErrorFilter(c *call, name string) agentCondition {
	isExpected, hasError := c.query.readBool(name), matchAgentError("")
	return func(camera *fleet.Camera, details *wire.AgentDetails) bool {
		return hasError(camera, details) == isExpected
	}
}

// matchAgentError takes a search text that is already folded.
func matchAgentError(search string) agentCondition {
	return func(_ *fleet.Camera, details *wire.AgentDetails) bool {
		return details != nil && slices.ContainsFunc([]string{details.SourceError, details.LowSourceError, details.AudioError, details.SpoolError},
			func(text string) bool { return text != "" && matchesSearch(search, text) })
	}
}

func readManagementFilter(c *call, name string) agentCondition {
	expected := readChoice(&c.query, name, []client.Management{client.ManagementSupported, client.ManagementUnsupported, client.ManagementGateway})
	return func(camera *fleet.Camera, details *wire.AgentDetails) bool {
		return directory.ClassifyManagement(camera, details) == expected
	}
}

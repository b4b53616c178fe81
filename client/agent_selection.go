package client

// Management says whether the cluster can manage a camera's agent.
type Management string

// The values of Camera.Management.
const (
	ManagementSupported   Management = "supported"
	ManagementUnsupported Management = "unsupported" // The agent is too old.
	ManagementGateway     Management = "gateway"     // The camera has no agent of its own.
)

// AgentSelection names the cameras of a management request, within the caller's groups. Exactly one field is set.
type AgentSelection struct {
	Cameras []CameraID `json:"cameras,omitempty"`
	// Filter has query parameters of the camera list, such as group, agent_version or has_error.
	Filter map[string]string `json:"filter,omitempty"`
	All    bool              `json:"all,omitempty"`
}

// SelectAgents returns the selection of the cameras that filter matches. It selects none for the zero filter.
func SelectAgents(filter CameraFilter) AgentSelection {
	selection := AgentSelection{Filter: map[string]string{}}
	for name, values := range filter.encode() {
		selection.Filter[name] = values[0]
	}
	return selection
}

package scenario

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
)

// EventType names what an Event does.
type EventType string

// The event types.
const (
	LinkOutage    EventType = "link_outage"
	LinkChange    EventType = "link_change"
	CameraRestart EventType = "camera_restart"
	CameraClone   EventType = "camera_clone"
	KeyRevoke     EventType = "key_revoke"
	ViewerJoin    EventType = "viewer_join"
	Replay        EventType = "replay"
	NodeKill      EventType = "node_kill"
	NodePause     EventType = "node_pause"
	NodePartition EventType = "node_partition"
	NodeDegrade   EventType = "node_degrade"
	SiteLimit     EventType = "site_limit"
	ArchiveOutage EventType = "archive_outage"

	NodeStop       EventType = "node_stop"
	NodeAdd        EventType = "node_add"
	SiteLink       EventType = "site_link"
	Alert          EventType = "alert"
	FootageRequest EventType = "footage_request"
	SettingsChange EventType = "settings_change"
)

// IsNodeFault reports whether events of type t act on a node, or on all nodes of a site.
func (t EventType) IsNodeFault() bool { return slices.Contains(eventFields[t].required, "node") }

// NeedsHostAccess reports whether events of type t act on the nodes' processes or network, which no client can.
func (t EventType) NeedsHostAccess() bool { return t.IsNodeFault() || t == NodeAdd || t == SiteLink }

// Values of Event.Disk.
const (
	DiskKeep  = "keep"
	DiskEmpty = "empty"
	DiskOld   = "old"
)

// eventFields lists the fields of each event type beside at_s and type. The field site may replace node.
var eventFields = map[EventType]struct{ required, optional []string }{
	LinkOutage:    {[]string{"duration_s"}, []string{"count", "group", "paths", "recover_within_s"}},
	LinkChange:    {[]string{"duration_s"}, []string{"count", "group", "paths", "extra_delay_ms", "capacity_factor", "loss"}},
	CameraRestart: {[]string{"duration_s"}, []string{"count", "group", "recover_within_s"}},
	CameraClone:   {[]string{"duration_s"}, []string{"count", "group"}},
	KeyRevoke:     {nil, []string{"count", "group"}},
	ViewerJoin:    {[]string{"count"}, []string{"within_s", "group", "duration_s"}},
	Replay:        {[]string{"count", "length_s"}, []string{"group"}},
	NodeKill:      {[]string{"node"}, []string{"duration_s", "disk"}},
	NodePause:     {[]string{"node", "duration_s"}, nil},
	NodePartition: {[]string{"node", "duration_s"}, nil},
	NodeDegrade:   {[]string{"node", "duration_s"}, []string{"extra_delay_ms", "jitter_ms", "mbit_s", "packets_per_s", "queue_ms", "stall_ms", "stall_interval_s"}},
	SiteLimit:     {[]string{"duration_s", "mbit_s"}, []string{"queue_ms", "paths"}},
	ArchiveOutage: {[]string{"duration_s"}, nil},

	NodeStop:       {[]string{"node", "duration_s"}, nil},
	NodeAdd:        {[]string{"count"}, nil},
	SiteLink:       {[]string{"sites", "duration_s"}, []string{"cut", "extra_delay_ms", "mbit_s"}},
	Alert:          {nil, []string{"count", "group", "within_s"}},
	FootageRequest: {[]string{"age_s", "length_s"}, []string{"count", "group"}},
	SettingsChange: {[]string{"settings"}, []string{"count", "group", "interrupt"}},
}

// Event is one scheduled fault or burst of load. Its Type decides which fields apply.
type Event struct {
	// At counts from the end of warm-up.
	At   Seconds   `json:"at_s"`
	Type EventType `json:"type"`
	// Count is 0 for every camera of Group, and Group is empty for every group.
	Count int    `json:"count"`
	Group string `json:"group"`
	// Paths is nil for every path.
	Paths []int `json:"paths"`
	// Duration is nil for an effect that lasts to the end of the run.
	Duration       *Seconds `json:"duration_s"`
	RecoverWithin  Seconds  `json:"recover_within_s"`
	ExtraDelayMs   float64  `json:"extra_delay_ms"`
	CapacityFactor float64  `json:"capacity_factor"`
	// Loss is nil for an unchanged loss rate.
	Loss     *Range       `json:"loss"`
	Within   Seconds      `json:"within_s"`
	Length   Seconds      `json:"length_s"`
	Node     NodeSelector `json:"node"`
	Disk     string       `json:"disk"`
	JitterMs float64      `json:"jitter_ms"`
	// MbitS is nil for an unlimited rate.
	MbitS   *float64 `json:"mbit_s"`
	QueueMs float64  `json:"queue_ms"`
	// PacketsPerS is nil for an unlimited rate, and StallMs for a port that never stalls.
	PacketsPerS   *float64 `json:"packets_per_s"`
	StallMs       *Range   `json:"stall_ms"`
	StallInterval Seconds  `json:"stall_interval_s"`
	// Site, unless nil, replaces Node.
	Site  *int    `json:"site"`
	Sites []int   `json:"sites"`
	IsCut bool    `json:"cut"`
	Age   Seconds `json:"age_s"`
	// Settings has the values of agents' settings by name.
	Settings     map[string]string `json:"settings"`
	MayInterrupt bool              `json:"interrupt"`
}

// UnmarshalJSON implements json.Unmarshaler. A field of another event type is an unknown field.
func (e *Event) UnmarshalJSON(data []byte) error {
	type fields Event
	*e = Event{CapacityFactor: 1, Disk: DiskKeep}
	if err := decodeStrictly("event", data, (*fields)(e)); err != nil {
		return err
	}
	allowed, isKnown := eventFields[e.Type]
	if !isKnown {
		return fmt.Errorf("event: type %q is not one of %v", e.Type, slices.Sorted(maps.Keys(eventFields)))
	}
	var present map[string]any
	if err := json.Unmarshal(data, &present); err != nil {
		return err
	}
	required := append([]string{"at_s", "type"}, allowed.required...)
	if index := slices.Index(required, "node"); index >= 0 && e.Site != nil {
		if present["node"] != nil {
			return fmt.Errorf("%s event: fields \"node\" and \"site\" exclude each other", e.Type)
		}
		required[index] = "site"
	}
	for _, name := range required {
		if present[name] == nil {
			return fmt.Errorf("%s event: field %q is required", e.Type, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(present)) {
		if !slices.Contains(required, name) && !slices.Contains(allowed.optional, name) {
			return fmt.Errorf("%s event: unknown field %q", e.Type, name)
		}
	}
	if e.Type == SiteLimit && present["queue_ms"] == nil {
		e.QueueMs = 50
	}
	if e.Type == NodeDegrade {
		if err := e.completePacketLimit(present); err != nil {
			return err
		}
	}
	if present["count"] != nil && e.Count < 1 {
		return fmt.Errorf("%s event: count is %d, expected at least 1", e.Type, e.Count)
	}
	return nil
}

// completePacketLimit sets the defaults of the fields that go with packets_per_s, and refuses them without it.
func (e *Event) completePacketLimit(present map[string]any) error {
	for _, name := range []string{"queue_ms", "stall_ms", "stall_interval_s"} {
		if present[name] != nil && e.PacketsPerS == nil {
			return fmt.Errorf("%s event: field %q requires \"packets_per_s\"", e.Type, name)
		}
	}
	if present["queue_ms"] == nil {
		e.QueueMs = 200
	}
	if present["stall_interval_s"] == nil {
		e.StallInterval = 1
	}
	return nil
}

// NodeSelector is a node index, or BusiestNode.
type NodeSelector int

// BusiestNode selects the owner of the most watched camera at the time of the event.
const BusiestNode NodeSelector = -1

// UnmarshalJSON implements json.Unmarshaler.
func (n *NodeSelector) UnmarshalJSON(data []byte) error {
	if string(data) == `"busiest"` {
		*n = BusiestNode
		return nil
	}
	var index uint16
	if json.Unmarshal(data, &index) != nil {
		return fmt.Errorf(`node %.60s is neither an index nor "busiest"`, data)
	}
	*n = NodeSelector(index)
	return nil
}

package history

import "example.com/fieldcam/internal/media"

// Alert is one press of a camera's button.
type Alert struct {
	// Camera is 0 for a camera of another load host, whose Acknowledged is then unknown.
	Camera                media.CameraID
	Pressed, Acknowledged media.Instant
}

// Console is what one client that follows camera states, positions and alerts has received.
type Console struct {
	// Index counts the consoles of all load hosts.
	Index      int
	Start, End media.Instant
	// IsConnected reports whether the console had an alert stream at End.
	IsConnected bool
	// Alerts has an entry for each of History.Alerts.
	Alerts    []AlertArrival
	Positions []PositionSample
}

// AlertArrival is the state of one alert at one console.
type AlertArrival struct {
	// Time is when the console first had the alert.
	Time media.Instant
	// IsShown reports whether the console had the alert at its End.
	IsShown bool
}

// PositionSample is the position that a console had at Time of a connected camera in its area.
type PositionSample struct {
	Time media.Instant
	// Captured is the position's capture time. With no position, it is the start of the console or of the camera,
	// whichever is later.
	Captured media.Instant
	// CameraIndex counts the cameras of the scenario.
	CameraIndex int32
}

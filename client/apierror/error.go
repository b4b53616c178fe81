// Package apierror defines the errors of the HTTP API, which the server's components create and
// the client returns. It imports no other fieldcam package.
package apierror

import (
	"errors"
	"fmt"
	"strings"
)

// Code classifies an Error.
type Code string

// The error codes of the API.
const (
	Invalid         Code = "invalid"
	Unauthenticated Code = "unauthenticated"
	Forbidden       Code = "forbidden"
	NotFound        Code = "not_found"
	Conflict        Code = "conflict"
	TooLarge        Code = "too_large"
	RateLimited     Code = "rate_limited"
	// Unavailable means that this node cannot complete the request now; another node may.
	Unavailable Code = "unavailable"
)

// Error is the body of an unsuccessful response.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// Rows lists the invalid rows of an import or of a bulk request.
	Rows []RowError `json:"rows,omitempty"`
	// Deletion is set if a change was refused only because it would delete footage and was not confirmed.
	Deletion *Deletion `json:"deletion,omitempty"`
	// Superseded is set if a change was refused only because its object was changed after the request's revision.
	Superseded bool `json:"superseded,omitempty"`
	// Queue is set if a replay or an export has waited for its turn as long as it asked to.
	Queue *Queue `json:"queue,omitempty"`
}

// Queue is the state of a request in a node's queue.
type Queue struct {
	// Position is 1 for the request that is served next.
	Position int `json:"position"`
	// QueuedAt keeps that position if the request is repeated with it.
	QueuedAt int64 `json:"queued_at"`
}

// Deletion estimates the stored footage that a change makes expire earlier, and within the time that Message states.
type Deletion struct {
	CameraCount int `json:"camera_count"`
	// Bytes counts one copy of all tracks, and VideoSeconds the main video of all cameras.
	Bytes        int64 `json:"bytes"`
	VideoSeconds int64 `json:"video_s"`
	// Incomplete means that nodes that do not answer may have more.
	Incomplete bool `json:"incomplete,omitempty"`
	// Token identifies what this estimate depends on. A confirmation with it is refused if that has changed.
	Token string `json:"token,omitempty"`
}

// RowError is the reason why one row was refused. Rows count from 1, as in a spreadsheet.
type RowError struct {
	Row     int    `json:"row"`
	Message string `json:"message"`
}

// Errorf returns an Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string {
	var text strings.Builder
	text.WriteString(e.Message)
	for _, row := range e.Rows {
		fmt.Fprintf(&text, "\n  row %d: %s", row.Row, row.Message)
	}
	return text.String()
}

// HasCode reports whether err is an Error with the given code.
func HasCode(err error, code Code) bool {
	apiError, ok := errors.AsType[*Error](err)
	return ok && apiError.Code == code
}

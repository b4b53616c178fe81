package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

const maxErrorBodySize = 1 << 20

// ErrorCode classifies an Error.
type ErrorCode string

// The error codes of the API.
const (
	CodeInvalid         ErrorCode = "invalid"
	CodeUnauthenticated ErrorCode = "unauthenticated"
	CodeForbidden       ErrorCode = "forbidden"
	CodeNotFound        ErrorCode = "not_found"
	CodeConflict        ErrorCode = "conflict"
	CodeTooLarge        ErrorCode = "too_large"
	CodeRateLimited     ErrorCode = "rate_limited"
	// CodeUnavailable means that this node cannot complete the request now; another node may.
	CodeUnavailable ErrorCode = "unavailable"
)

// Error is the body of an unsuccessful response.
type Error struct {
	Code    ErrorCode `json:"code"`
	Message string    `json:"message"`
	// Rows lists the invalid rows of an import or of a bulk request.
	Rows []RowError `json:"rows,omitempty"`
}

// RowError is the reason why one row was refused. Rows count from 1, as in a spreadsheet.
type RowError struct {
	Row     int    `json:"row"`
	Message string `json:"message"`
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
func HasCode(err error, code ErrorCode) bool {
	apiError, ok := errors.AsType[*Error](err)
	return ok && apiError.Code == code
}

// readError consumes an unsuccessful response. A body that is not an Error comes from a proxy.
func readError(response *http.Response) *Error {
	defer response.Body.Close()
	var apiError Error
	if err := json.NewDecoder(io.LimitReader(response.Body, maxErrorBodySize)).Decode(&apiError); err != nil || apiError.Code == "" {
		return &Error{Code: CodeUnavailable, Message: fmt.Sprintf("%s answered with HTTP status %s", response.Request.URL.Host, response.Status)}
	}
	return &apiError
}

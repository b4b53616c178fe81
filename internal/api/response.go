package api

import (
	"context"
	"encoding/json"
	"errors"
	"mime"
	"net/http"
	"strconv"
	"strings"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/ownership"
	"example.com/fieldcam/internal/recording/footage"
)

// fileTimeLayout is a UTC time that every file system accepts in a name.
const fileTimeLayout = "20060102T150405Z"

var statusByCode = map[apierror.Code]int{
	apierror.Invalid:         http.StatusBadRequest,
	apierror.Unauthenticated: http.StatusUnauthorized,
	apierror.Forbidden:       http.StatusForbidden,
	apierror.NotFound:        http.StatusNotFound,
	apierror.Conflict:        http.StatusConflict,
	apierror.TooLarge:        http.StatusRequestEntityTooLarge,
	apierror.RateLimited:     http.StatusTooManyRequests,
	apierror.Unavailable:     http.StatusServiceUnavailable,
}

var codeByCause = map[error]apierror.Code{
	control.ErrConflict:        apierror.Conflict,
	control.ErrUnknownNode:     apierror.NotFound,
	control.ErrTooFewNodes:     apierror.Conflict,
	control.ErrNotDraining:     apierror.Conflict,
	ownership.ErrUnknownCamera: apierror.Conflict,
	ownership.ErrUnknownSpool:  apierror.NotFound,
	ownership.ErrRevoked:       apierror.Conflict,
	footage.ErrInvalidArgument: apierror.Invalid,
	footage.ErrNotFound:        apierror.NotFound,
}

var (
	errNoQuorum = apierror.Errorf(apierror.Unavailable,
		"the cluster has no quorum, so it cannot confirm a change; start the nodes that are down, then check whether it took effect")
	errTimedOut = apierror.Errorf(apierror.Unavailable, "the node could not finish the request in time; a change may still take effect")
)

// classifyError treats an error that the request did not cause as a failure of this node.
func classifyError(err error) *apierror.Error {
	if apiError, ok := errors.AsType[*apierror.Error](err); ok {
		return apiError
	}
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return apierror.Errorf(apierror.TooLarge, "the request body exceeds the limit of %d bytes", tooLarge.Limit)
	}
	for cause, code := range codeByCause {
		if errors.Is(err, cause) {
			return apierror.Errorf(code, "%s", strings.Replace(err.Error(), footage.ErrInvalidArgument.Error()+": ", "", 1))
		}
	}
	switch {
	case errors.Is(err, control.ErrUnavailable):
		return errNoQuorum
	case errors.Is(err, context.DeadlineExceeded):
		return errTimedOut
	default:
		return apierror.Errorf(apierror.Unavailable, "%v", err)
	}
}

func writeError(w http.ResponseWriter, apiError *apierror.Error) {
	header := w.Header()
	header.Set("Content-Type", jsonContentType)
	header.Del("Content-Disposition")
	if apiError.Code == apierror.Unauthenticated {
		header.Set("WWW-Authenticate", "Bearer")
	}
	w.WriteHeader(statusByCode[apiError.Code])
	_ = json.NewEncoder(w).Encode(apiError) // A client that has gone needs no answer.
}

// refuseRequest answers and counts a request that reaches no route.
func (s *Server) refuseRequest(w http.ResponseWriter, apiError *apierror.Error) {
	s.metrics.countRequest("none", statusByCode[apiError.Code])
	writeError(w, apiError)
}

// responseWriter records the status, which is 0 until the response starts.
type responseWriter struct {
	http.ResponseWriter
	status int
	// addHeaders, if set, runs when the response starts.
	addHeaders func(http.Header)
}

func (s *Server) setRevisionHeader(header http.Header) {
	header.Set(client.RevisionHeader, strconv.FormatInt(int64(s.revisions.findRevision(time.Now())), 10))
}

// addStateHeaders describes the state from which a response was made.
func (s *Server) addStateHeaders(header http.Header) {
	if header.Get(client.RevisionHeader) == "" {
		s.setRevisionHeader(header)
	}
	if s.lacksQuorum() {
		header.Set(client.NoQuorumHeader, "true")
	}
}

func (w *responseWriter) WriteHeader(status int) {
	if w.status = status; w.addHeaders != nil {
		w.addHeaders(w.Header())
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *responseWriter) Write(data []byte) (int, error) {
	if w.status == 0 {
		w.WriteHeader(http.StatusOK)
	}
	return w.ResponseWriter.Write(data)
}

// Unwrap gives http.ResponseController and the WebSocket library access to the connection.
func (w *responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// streamWriter writes a response of any duration. It fails when the client stops reading for
// writeTimeout or the call is canceled.
type streamWriter struct{ call *call }

func (w streamWriter) Write(data []byte) (int, error) {
	if w.call.ctx.Err() != nil {
		return 0, context.Cause(w.call.ctx)
	}
	if err := http.NewResponseController(w.call.response).SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return 0, err
	}
	return w.call.response.Write(data)
}

func (c *call) setFileName(name string) {
	c.response.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": name}))
}

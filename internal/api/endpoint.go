package api

import (
	"encoding/json"
	"net/http"
	"reflect"
)

const jsonContentType = "application/json"

// endpoint is a handler with the description of its request and response, from which the OpenAPI
// document is generated.
type endpoint struct {
	handle     func(*call) error
	parameters []string
	// requestType and responseType are nil unless the body is JSON.
	requestType, responseType reflect.Type
	contentType               string
	// status is set by withStatus.
	status int
	// action is set by commitAs.
	action string
	// isStream lifts the request timeout. The handler is canceled when its credential is withdrawn.
	isStream bool
	// takesFile allows a body of up to maxFileBodySize, and takesRelease one of up to release.MaxFileSize.
	takesFile, takesRelease bool
	// isRedirect marks a step of single sign-on, whose query parameters the provider chooses.
	isRedirect bool
}

// noContent is the response type of a handler that answers with status 204.
type noContent struct{}

func serveJSON[Response any](handle func(*call) (Response, error), parameters ...string) endpoint {
	writeResponse := func(c *call) error {
		response, err := handle(c)
		if err != nil {
			return err
		}
		c.waitForAudit()
		if _, isEmpty := any(response).(noContent); isEmpty {
			c.response.WriteHeader(http.StatusNoContent)
			return nil
		}
		return json.NewEncoder(c.response).Encode(response)
	}
	return endpoint{handle: writeResponse, parameters: parameters, responseType: reflect.TypeFor[Response](), contentType: jsonContentType}
}

func exchangeJSON[Request, Response any](handle func(*call, Request) (Response, error), parameters ...string) endpoint {
	result := serveJSON(func(c *call) (response Response, err error) {
		var request Request
		if err := decodeBody(c.body, &request); err != nil {
			return response, err
		}
		return handle(c, request)
	}, parameters...)
	result.requestType = reflect.TypeFor[Request]()
	return result
}

func receiveFile[Response any](handle func(*call) (Response, error), parameters ...string) endpoint {
	result := serveJSON(handle, parameters...)
	result.takesFile = true
	return result
}

func serveRaw(contentType string, handle func(*call) error, parameters ...string) endpoint {
	return endpoint{handle: handle, parameters: parameters, contentType: contentType}
}

// withStatus describes a handler that writes status, in place of 200, when it succeeds.
func (e endpoint) withStatus(status int) endpoint {
	e.status = status
	return e
}

func serveStream(contentType string, handle func(*call) error, parameters ...string) endpoint {
	return endpoint{handle: handle, parameters: parameters, contentType: contentType, isStream: true}
}

func serveRedirect(findLocation func(*call) string) endpoint {
	return endpoint{isRedirect: true, handle: func(c *call) error {
		c.response.Header().Set("Location", findLocation(c))
		c.response.WriteHeader(http.StatusSeeOther)
		return nil
	}}
}

// convertSlice never returns nil, so an empty list is [] in JSON.
func convertSlice[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}

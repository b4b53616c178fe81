package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/release"
)

const (
	// Routes that anyone or a viewer may call take only small bodies.
	maxSmallBodySize = 16 << 10
	maxJSONBodySize  = 4 << 20
	maxFileBodySize  = 16 << 20
	// maxListLength applies to every JSON array, whose entries take many times their text's size once decoded.
	maxListLength = fleet.MaxImportCount
	// memoryMiBPerLargeBody is the part of memory_mib that allows one more large body to be handled at a time.
	memoryMiBPerLargeBody = 2048
)

func (r route) bodyLimit() int64 {
	switch {
	case r.takesRelease:
		return release.MaxFileSize
	case r.takesFile:
		return maxFileBodySize
	case r.requestType != nil && r.role.Includes(supervisor):
		return maxJSONBodySize
	default:
		return maxSmallBodySize
	}
}

// readBody sets c.body. A large body is read only once it has a slot, which it holds until release.
// Small ones, such as a revocation, never wait.
func (c *call) readBody(limit int64) (release func(), err error) {
	reader := http.MaxBytesReader(c.response, c.request.Body, limit)
	if c.body, err = io.ReadAll(io.LimitReader(reader, maxSmallBodySize+1)); err != nil || len(c.body) <= maxSmallBodySize {
		return func() {}, err
	}
	slots := c.server.largeBodySlots
	if slots.Acquire(c.ctx, 1) != nil {
		return func() {}, apierror.Errorf(apierror.RateLimited,
			"this node is busy with other large requests and changed nothing; try again")
	}
	c.body, err = io.ReadAll(io.MultiReader(bytes.NewReader(c.body), reader))
	return func() { slots.Release(1) }, err
}

func decodeBody(body []byte, value any) error {
	// This checks the syntax and the nesting depth without building any value.
	err := json.Unmarshal(body, new(json.RawMessage))
	if err == nil {
		if err := checkListLengths(body); err != nil {
			return err
		}
		decoder := json.NewDecoder(bytes.NewReader(body))
		decoder.DisallowUnknownFields()
		err = decoder.Decode(value)
	}
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return apierror.Errorf(apierror.Invalid, "parse request body: field %q cannot hold the %s", mismatch.Field, mismatch.Value)
	}
	if err != nil {
		return apierror.Errorf(apierror.Invalid, "parse request body: %.200s", strings.TrimPrefix(err.Error(), "json: "))
	}
	return nil
}

// checkListLengths applies maxListLength to valid JSON.
func checkListLengths(body []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	// lengths has the number of tokens so far in each enclosing array or object.
	for lengths := []int{0}; ; {
		token, err := decoder.Token()
		depth := len(lengths) - 1
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case token == json.Delim(']') || token == json.Delim('}'):
			lengths = lengths[:depth]
			continue
		case token == json.Delim('[') || token == json.Delim('{'):
			lengths = append(lengths, 0)
		}
		if lengths[depth]++; lengths[depth] > maxListLength {
			return apierror.Errorf(apierror.TooLarge, "a list in the request body has more than the limit of %d entries", maxListLength)
		}
	}
}

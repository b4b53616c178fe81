package api

import (
	"errors"
	"regexp"
	"strconv"
	"strings"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

const (
	addOriginAction    = "origin.add"
	removeOriginAction = "origin.remove"

	originKeys = "api/origins/"
	// maxOriginListSize leaves room for the nodes in the Content-Security-Policy of the guests' page.
	maxOriginListSize = 1000
)

// listedOrigin is stored under an origin whose pages may call the API and frame the guests' page.
type listedOrigin struct {
	CreatedBy string          `json:"created_by"`
	CreatedAt media.Timestamp `json:"created_at"`
}

var (
	originSchema = control.Schema[listedOrigin]{Prefix: originKeys, Version: 1, Tracking: control.TrackWrites}
	// originPattern admits only what is a single source in a Content-Security-Policy.
	originPattern = regexp.MustCompile(`^(https?)://([a-z0-9_-]+(?:\.[a-z0-9_-]+)*)(?::([1-9]\d{0,4}))?/?$`)
	defaultPorts  = map[string]string{"http": "80", "https": "443"}
)

// parseOrigin returns text as a browser writes it in the Origin header.
func parseOrigin(text string) (string, error) {
	if match := originPattern.FindStringSubmatch(strings.ToLower(strings.TrimSpace(text))); match != nil {
		scheme, host, port := match[1], match[2], match[3]
		if port == "" || port == defaultPorts[scheme] {
			return scheme + "://" + host, nil
		}
		if _, err := strconv.ParseUint(port, 10, 16); err == nil {
			return scheme + "://" + host + ":" + port, nil
		}
	}
	return "", apierror.Errorf(apierror.Invalid,
		"origin %.200q is not a scheme, an ASCII host and an optional port, such as https://cad.example:8443; it has no path or wildcard", text)
}

func (s *Server) isListedOrigin(origin string) bool {
	_, isListed := s.origins.Get(origin)
	return isListed
}

func (s *Server) listOriginNames() []string {
	return convertSlice(s.origins.Rows(), func(row control.Row[listedOrigin]) string { return row.Name })
}

func describeOrigin(row control.Row[listedOrigin]) client.Origin {
	return client.Origin{Origin: row.Name, CreatedBy: row.Value.CreatedBy, CreatedAt: row.Value.CreatedAt}
}

func (s *Server) listOrigins(*call) (client.OriginList, error) {
	return client.OriginList{Origins: convertSlice(s.origins.Rows(), describeOrigin)}, nil
}

func (s *Server) addOrigin(c *call, request client.NewOrigin) (client.Origin, error) {
	if err := c.requireAllGroups(); err != nil {
		return client.Origin{}, err
	}
	origin, err := parseOrigin(request.Origin)
	if err != nil {
		return client.Origin{}, err
	}
	if size := len(strings.Join(append(s.listOriginNames(), origin), " ")); size > maxOriginListSize {
		return client.Origin{}, apierror.Errorf(apierror.Conflict, "the listed origins would have %d characters, more than the limit of %d", size, maxOriginListSize)
	}
	row := control.Row[listedOrigin]{Name: origin, Value: listedOrigin{CreatedBy: c.principal.Name, CreatedAt: s.getClusterTime()}}
	if _, err = s.Store.Commit(c.ctx, originSchema.PutOp(origin, row.Value).IfRevision(0)); errors.Is(err, control.ErrConflict) {
		err = apierror.Errorf(apierror.Conflict, "origin %s is listed already", origin)
	}
	_, err = c.auditSuccess(err, addOriginAction, nil, origin)
	return describeOrigin(row), err
}

func (s *Server) removeOrigin(c *call) (noContent, error) {
	if err := c.requireAllGroups(); err != nil {
		return noContent{}, err
	}
	origin, err := parseOrigin(c.query.readString("origin"))
	if err != nil {
		return noContent{}, err
	}
	row, err := originSchema.Read(c.ctx, s.Store, origin)
	if err == nil && !row.Exists() {
		err = apierror.Errorf(apierror.NotFound, "origin %s is not listed", origin)
	}
	if err == nil {
		_, err = s.Store.Commit(c.ctx, originSchema.DeleteOp(origin).IfRevision(row.Revision))
	}
	return c.auditSuccess(err, removeOriginAction, nil, origin)
}

package api

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/auth"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

const (
	saveLayoutAction   = "layout.save"
	deleteLayoutAction = "layout.delete"

	layoutKeys          = "api/layouts/"
	maxLayoutCount      = 32
	maxLayoutNameLength = 60
)

// layoutSchema has all layouts of an account in one row, under its Principal.Name.
var layoutSchema = control.Schema[[]savedLayout]{Prefix: layoutKeys, Version: 1}

type savedLayout struct {
	Name     string           `json:"name"`
	Cameras  []media.CameraID `json:"cameras"`
	Enlarged media.CameraID   `json:"enlarged,omitempty"`
}

// listLayouts leaves out the cameras that the caller may no longer see.
func (s *Server) listLayouts(c *call) (client.LayoutList, error) {
	row, _ := s.layouts.Get(c.principal.Name)
	return client.LayoutList{Layouts: convertSlice(row.Value, func(layout savedLayout) client.Layout {
		layout.Cameras = slices.DeleteFunc(slices.Clone(layout.Cameras), func(id media.CameraID) bool { return s.checkCameraAccess(c.principal, id) != nil })
		if !slices.Contains(layout.Cameras, layout.Enlarged) {
			layout.Enlarged = 0
		}
		return client.Layout(layout)
	})}, nil
}

func (s *Server) saveLayout(c *call, layout client.Layout) (noContent, error) {
	layout.Name = strings.TrimSpace(layout.Name)
	switch length := utf8.RuneCountInString(layout.Name); {
	case length == 0 || length > maxLayoutNameLength || strings.ContainsFunc(layout.Name, unicode.IsControl):
		return noContent{}, apierror.Errorf(apierror.Invalid, "name must have 1 to %d characters, and no control character", maxLayoutNameLength)
	case len(layout.Cameras) > client.MaxLayoutCameraCount:
		return noContent{}, apierror.Errorf(apierror.Invalid, "cameras has %d entries, more than the limit of %d", len(layout.Cameras), client.MaxLayoutCameraCount)
	case layout.Enlarged != 0 && !slices.Contains(layout.Cameras, layout.Enlarged):
		return noContent{}, apierror.Errorf(apierror.Invalid, "enlarged is %d, which is not one of cameras", layout.Enlarged)
	}
	cameras, err := c.findCameras(layout.Cameras)
	if err != nil {
		return noContent{}, err
	}
	layout.Cameras = convertSlice(cameras, getCameraID)
	_, err = layoutSchema.Modify(c.ctx, s.Store, c.principal.Name, func(layouts *[]savedLayout, _ bool) error {
		if *layouts = append(removeLayout(*layouts, layout.Name), savedLayout(layout)); len(*layouts) > maxLayoutCount {
			return apierror.Errorf(apierror.Conflict, "%s has its limit of %d layouts; delete one", c.principal.Name, maxLayoutCount)
		}
		slices.SortFunc(*layouts, func(a, b savedLayout) int { return cmp.Compare(strings.ToLower(a.Name), strings.ToLower(b.Name)) })
		return nil
	})
	return c.auditSuccess(err, saveLayoutAction, nil, layout.Name)
}

func (s *Server) deleteLayout(c *call) (noContent, error) {
	name := c.query.readString("name")
	_, err := layoutSchema.Modify(c.ctx, s.Store, c.principal.Name, func(layouts *[]savedLayout, _ bool) error {
		count := len(*layouts)
		if *layouts = removeLayout(*layouts, name); len(*layouts) == count {
			return apierror.Errorf(apierror.NotFound, "%s has no layout named %.100q", c.principal.Name, name)
		}
		return nil
	})
	return c.auditSuccess(err, deleteLayoutAction, nil, name)
}

// deleteLayoutsAfter deletes the layouts of an account if deletionErr, which it returns, says that the account was deleted.
func (c *call) deleteLayoutsAfter(deletionErr error, account string) error {
	if row, exists := c.server.layouts.Get(auth.NormalizeName(account)); exists && deletionErr == nil {
		if _, err := c.server.Store.Commit(c.ctx, layoutSchema.DeleteOp(row.Name)); err != nil {
			c.server.Logger.Warn("cannot delete the layouts of a deleted account", "account", row.Name, "error", err)
		}
	}
	return deletionErr
}

func removeLayout(layouts []savedLayout, name string) []savedLayout {
	return slices.DeleteFunc(layouts, func(layout savedLayout) bool { return strings.EqualFold(layout.Name, name) })
}

package api

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/fleet"
	"example.com/fieldcam/internal/sizetext"
	"example.com/fieldcam/internal/upload"
)

const (
	groupUploadAction  = "upload.group"
	cameraUploadAction = "upload.camera"
)

func (s *Server) setGroupUpload(c *call, request client.UploadSettings) (noContent, error) {
	name, err := s.findPathGroup(c)
	if err != nil {
		return noContent{}, err
	}
	settings, err := parseUploadSettings(request)
	if err == nil {
		err = s.Upload.SetGroupSettings(c.ctx, name, settings)
	}
	return c.auditSuccess(err, groupUploadAction, &fleet.Camera{Group: name}, cmp.Or(formatUploadSettings(settings), "the defaults"))
}

func (s *Server) setCameraUpload(c *call, request client.UploadSettings) (noContent, error) {
	camera, err := c.findPathCamera()
	if err != nil {
		return noContent{}, err
	}
	settings, err := parseUploadSettings(request)
	if err == nil {
		err = s.Upload.SetCameraSettings(c.ctx, camera.ID, settings)
	}
	return c.auditSuccess(err, cameraUploadAction, camera, cmp.Or(formatUploadSettings(settings), "as its group"))
}

func (s *Server) getCameraUpload(c *call) (client.UploadConfiguration, error) {
	camera, err := c.findPathCamera()
	if err != nil {
		return client.UploadConfiguration{}, err
	}
	return describeUploadConfiguration(s.Upload.GetCameraSettings(camera.ID), s.Upload.GetPolicy(camera.ID)), nil
}

func parseTypedBudget(c *call) (budget client.ParsedBudget, err error) {
	if budget.Bytes, err = sizetext.ParseBudget(c.query.readString("input")); err != nil {
		c.query.reportProblem("%v", err)
	}
	return budget, c.query.err
}

func parseUploadSettings(request client.UploadSettings) (upload.Settings, error) {
	seconds := request.UploadWithinSeconds
	if seconds < 0 || seconds > math.MaxInt64/int64(time.Second) {
		return upload.Settings{}, apierror.Errorf(apierror.Invalid, "upload_within_s %d is negative or too large", seconds)
	}
	return upload.Settings{
		Mode: upload.Mode(request.Policy), UploadWithin: time.Duration(seconds) * time.Second, ModemBudgetBytes: request.ModemBudgetBytes,
	}, nil
}

func describeUploadConfiguration(settings upload.Settings, policy upload.Policy) client.UploadConfiguration {
	effective := client.UploadSettings{
		Policy: client.UploadContinuous, UploadWithinSeconds: int64(policy.UploadWithin / time.Second), ModemBudgetBytes: &policy.ModemBudgetBytes,
	}
	if policy.OnDemand {
		effective.Policy = client.UploadOnDemand
	}
	return client.UploadConfiguration{Effective: effective, Settings: client.UploadSettings{
		Policy: client.UploadPolicy(settings.Mode), UploadWithinSeconds: int64(settings.UploadWithin / time.Second), ModemBudgetBytes: settings.ModemBudgetBytes,
	}}
}

// formatUploadSettings returns "" if nothing is set.
func formatUploadSettings(settings upload.Settings) string {
	var parts []string
	if settings.Mode != "" {
		parts = append(parts, "policy "+string(settings.Mode))
	}
	if settings.UploadWithin != 0 {
		parts = append(parts, fmt.Sprint("upload within ", settings.UploadWithin))
	}
	if budget := settings.ModemBudgetBytes; budget != nil {
		parts = append(parts, "monthly budget of each modem: "+sizetext.FormatBudget(*budget))
	}
	return strings.Join(parts, ", ")
}

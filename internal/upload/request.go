package upload

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/cluster/control"
	"example.com/fieldcam/internal/media"
)

// Limits of requests.
const (
	// MaxOpenRequests applies to each camera. Replays may have half of them, so that they never exclude an export.
	MaxOpenRequests = 16
	maxOpenReplays  = MaxOpenRequests / 2
	// maxLimitedRequests leaves half of the other slots to supervisors, exports and alerts.
	maxLimitedRequests = (MaxOpenRequests - maxOpenReplays) / 2
	// maxLimitedTotal limits the length of such an account's open direct requests, on all cameras together.
	maxLimitedTotal = time.Hour
	// MaxRequestLength is the longest period of a request.
	MaxRequestLength = 7 * 24 * time.Hour
	// MaxReplayLength is the part of a replay that it requests.
	MaxReplayLength = 2 * time.Minute

	// replayStep is how far a replay advances before it renews its request.
	replayStep = 30 * time.Second

	maxCompleteRequests = 16
	// completeLifetime is how long a complete request stays listed, and replayLifetime how long that of a replay stays open.
	completeLifetime = time.Hour
	replayLifetime   = 24 * time.Hour
)

// RequestKeyPrefix precedes a camera's ID in the control key of its requests.
const RequestKeyPrefix = "upload/requests/"

// RequestID identifies one of a camera's requests. It is not 0.
type RequestID = uint32

// Origin is the action that made a request.
type Origin string

// The origins of a Request.
const (
	OriginDirect Origin = "request"
	OriginExport Origin = "export"
	OriginReplay Origin = "replay"
	// OriginAlert is an alert that was not raised on the vehicle, whose agent uploads the preceding footage by itself.
	OriginAlert Origin = "alert"
)

// Request asks a camera to upload a period before the rest of its backlog.
type Request struct {
	ID RequestID `json:"id"`
	media.TimeRange
	Origin      Origin          `json:"origin"`
	RequestedBy string          `json:"requested_by"`
	RequestedAt media.Timestamp `json:"requested_at"`
	// IsLimited marks a direct request of an account with few rights. Such requests can take only part of a camera's slots.
	IsLimited bool `json:"limited,omitempty"`
	// CompletedAt is when the camera had no footage of the period left, or zero.
	CompletedAt media.Timestamp `json:"completed_at,omitzero"`
}

// IsOpen reports whether the camera may still have footage of r.
func (r Request) IsOpen() bool { return r.CompletedAt == 0 }

func (r Request) hasExpired(now media.Timestamp) bool {
	if r.IsOpen() {
		return r.Origin == OriginReplay && now.Sub(r.RequestedAt) > replayLifetime
	}
	return now.Sub(r.CompletedAt) > completeLifetime
}

// requestSchema has one row for each camera, oldest request first, so that one compare-and-swap enforces its limits.
var requestSchema = control.Schema[[]Request]{Prefix: RequestKeyPrefix, Version: 1}

var errUnchanged = errors.New("the requests are unchanged")

func (s *Service) listStoredRequests(camera media.CameraID) []Request {
	row, _ := s.requests.Get(formatRowName(camera))
	return row.Value
}

// ListRequests returns the open and the recently completed requests of camera, oldest first.
func (s *Service) ListRequests(camera media.CameraID) []Request {
	return slices.Clone(s.listStoredRequests(camera))
}

// ListRequestedCameras returns the cameras for which ListRequests is not empty.
func (s *Service) ListRequestedCameras() (cameras []media.CameraID) {
	for _, row := range s.requests.Rows() {
		cameras = append(cameras, parseRowName(row.Name))
	}
	slices.Sort(cameras)
	return cameras
}

// GetRequest returns one of the requests of camera. It needs a quorum only for a request that this node does not know.
func (s *Service) GetRequest(ctx context.Context, camera media.CameraID, id RequestID) (Request, error) {
	requests := s.listStoredRequests(camera)
	index, err := findRequest(requests, camera, id)
	if err != nil {
		if err := s.config.Store.Sync(ctx); err != nil {
			return Request{}, err
		}
		requests = s.listStoredRequests(camera)
		if index, err = findRequest(requests, camera, id); err != nil {
			return Request{}, err
		}
	}
	return requests[index], nil
}

func findRequest(requests []Request, camera media.CameraID, id RequestID) (index int, err error) {
	if index = slices.IndexFunc(requests, func(request Request) bool { return request.ID == id }); index < 0 {
		err = apierror.Errorf(apierror.NotFound, "camera %d has no footage request %d; it was canceled or replaced, or completed over an hour ago", camera, id)
	}
	return index, err
}

// CompareRequests orders open requests before complete ones, and then newer before older ones.
func CompareRequests(a, b Request) int {
	return cmp.Or(cmp.Compare(min(a.CompletedAt, 1), min(b.CompletedAt, 1)), cmp.Compare(b.RequestedAt, a.RequestedAt), cmp.Compare(a.ID, b.ID))
}

// sumOpenRequests returns the total length of the open direct requests of user, on all cameras.
func (s *Service) sumOpenRequests(user string) (total time.Duration) {
	for _, camera := range s.listOpenCameras() {
		for _, request := range s.listStoredRequests(camera) {
			if request.IsOpen() && request.Origin == OriginDirect && request.RequestedBy == user {
				total += request.End.Sub(request.Start)
			}
		}
	}
	return total
}

// AddRequest stores request, for which it chooses ID and RequestedAt, and whose End it limits to the present. If another request
// makes it redundant, it returns that one, and isNew is false. So a repeated call has no further effect.
func (s *Service) AddRequest(ctx context.Context, camera media.CameraID, request Request) (result Request, isNew bool, err error) {
	request.ID, request.RequestedAt = rand.Uint32N(math.MaxInt32)+1, s.config.Now()
	if request.Start >= request.RequestedAt {
		return Request{}, false, apierror.Errorf(apierror.Invalid, "start %s is in the future", request.Start)
	}
	if request.End = min(request.End, request.RequestedAt); request.Start < request.End.Add(-MaxRequestLength) {
		return Request{}, false, apierror.Errorf(apierror.Invalid, "the period from %s to %s is longer than the limit of %.0f days",
			request.Start, request.End, MaxRequestLength.Hours()/24)
	}
	// A player repeats its request every few seconds, which must not cost a consensus round.
	if cached := s.listStoredRequests(camera); request.Origin == OriginReplay {
		if index := slices.IndexFunc(cached, request.isServedBy); index >= 0 {
			return cached[index], false, nil
		}
	}
	err = s.modifyRequests(ctx, camera, func(requests []Request) ([]Request, error) {
		if index := slices.IndexFunc(requests, request.isServedBy); index >= 0 {
			result = requests[index]
			return nil, errUnchanged
		}
		if length := request.End.Sub(request.Start); request.IsLimited && s.sumOpenRequests(request.RequestedBy)+length > maxLimitedTotal {
			return nil, apierror.Errorf(apierror.Forbidden, "your role may have open requests for %.0f minutes of footage in all, which %v more would exceed; "+
				"request less, cancel a request, or ask a supervisor", maxLimitedTotal.Minutes(), length.Round(time.Second))
		}
		result = request
		return appendRequest(requests, request)
	})
	return result, err == nil && result.ID == request.ID, err
}

// isServedBy reports whether other is a request of the same user and origin that fetches the period of r about as soon.
// A period is fetched from its start, so a short one does not wait within a long one.
func (r Request) isServedBy(other Request) bool {
	switch {
	case other.RequestedBy != r.RequestedBy || other.Origin != r.Origin:
		return false
	case r.Origin != OriginReplay:
		return other.IsOpen() && other.Start == r.Start && other.End >= r.End
	default:
		// A player asks again and again for a gap that the camera cannot fill, so a request that has just completed serves it too.
		isCurrent := other.IsOpen() || r.RequestedAt.Sub(other.CompletedAt) < replayStep
		return isCurrent && other.Start <= r.Start && r.Start.Sub(other.Start) < replayStep && r.End.Sub(other.End) < min(replayStep, other.End.Sub(r.Start))
	}
}

// appendRequest lets a user's replay replace that user's earlier one, so that scrubbing fetches only where it stops.
func appendRequest(requests []Request, added Request) ([]Request, error) {
	isOpenReplay := func(request Request) bool { return request.IsOpen() && request.Origin == OriginReplay }
	if added.Origin == OriginReplay {
		requests = slices.DeleteFunc(requests, func(request Request) bool { return isOpenReplay(request) && request.RequestedBy == added.RequestedBy })
	}
	requests = dropOldest(append(requests, added), isOpenReplay, maxOpenReplays)
	if added.IsLimited && countRequests(requests, func(request Request) bool { return request.IsOpen() && request.IsLimited }) > maxLimitedRequests {
		return nil, apierror.Errorf(apierror.Conflict, "the camera has reached its limit of %d open footage requests of viewers; "+
			"wait for one, cancel one, or ask a supervisor", maxLimitedRequests)
	}
	if countRequests(requests, Request.IsOpen)-countRequests(requests, isOpenReplay) > MaxOpenRequests-maxOpenReplays {
		return nil, apierror.Errorf(apierror.Conflict, "the camera has reached its limit of %d open footage requests; wait for one, or cancel one",
			MaxOpenRequests-maxOpenReplays)
	}
	return requests, nil
}

func countRequests(requests []Request, matches func(Request) bool) (count int) {
	for _, request := range requests {
		if matches(request) {
			count++
		}
	}
	return count
}

// dropOldest keeps the last maxCount of the requests that match.
func dropOldest(requests []Request, matches func(Request) bool, maxCount int) []Request {
	for range countRequests(requests, matches) - maxCount {
		index := slices.IndexFunc(requests, matches)
		requests = slices.Delete(requests, index, index+1)
	}
	return requests
}

// CancelRequest removes a request if authorize returns nil for it. What has been uploaded stays.
func (s *Service) CancelRequest(ctx context.Context, camera media.CameraID, id RequestID, authorize func(Request) error) (canceled Request, err error) {
	err = s.modifyRequests(ctx, camera, func(requests []Request) ([]Request, error) {
		index, err := findRequest(requests, camera, id)
		if err != nil {
			return nil, err
		}
		canceled = requests[index]
		return slices.Delete(requests, index, index+1), authorize(canceled)
	})
	return canceled, err
}

// modifyRequests replaces the requests of camera by the result of modify, less those that have expired. modify may return errUnchanged.
func (s *Service) modifyRequests(ctx context.Context, camera media.CameraID, modify func([]Request) ([]Request, error)) error {
	for {
		row, err := requestSchema.Read(ctx, s.config.Store, formatRowName(camera))
		if err != nil {
			return err
		}
		requests, err := modify(row.Value)
		if errors.Is(err, errUnchanged) {
			return nil
		} else if err != nil {
			return err
		}
		if _, err = s.config.Store.Commit(ctx, newRequestsOp(row, requests, s.config.Now())); !errors.Is(err, control.ErrConflict) {
			return err
		}
	}
}

// newRequestsOp returns the conditional write that replaces row by the unexpired ones of requests, which it reorders.
func newRequestsOp(row control.Row[[]Request], requests []Request, now media.Timestamp) control.Op {
	requests = slices.DeleteFunc(requests, func(request Request) bool { return request.hasExpired(now) })
	requests = dropOldest(requests, func(request Request) bool { return !request.IsOpen() }, maxCompleteRequests)
	if len(requests) == 0 {
		return requestSchema.DeleteOp(row.Name).IfRevision(row.Revision)
	}
	return requestSchema.PutOp(row.Name, requests).IfRevision(row.Revision)
}

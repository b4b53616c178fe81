package api

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"

	"example.com/fieldcam/client"
	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/directory"
)

const (
	maxViewRequestSize = 32 << 10
	maxSearchTextSize  = 1024
	maxPageOffset      = 1_000_000
	// viewWriteTimeout ends the stream of a console that does not read. A slow one gets fewer, larger updates.
	viewWriteTimeout = 30 * time.Second
	// minViewLimit is the least limit of a node's views. It is otherwise one per MiB, since a full view takes about 250 KiB.
	minViewLimit = 512
	// maxCloseReasonSize is the limit of RFC 6455.
	maxCloseReasonSize = 123
)

// serveCameraView reads a client.CameraView from each message of a WebSocket, and writes the updates of the latest.
func (s *Server) serveCameraView(c *call) error {
	viewCount, limit := s.viewCount.Add(1), max(minViewLimit, s.Settings.MemoryMiB)
	defer s.viewCount.Add(-1)
	if viewCount > int64(limit) {
		return apierror.Errorf(apierror.Unavailable, "this node has reached its limit of %d camera views", limit)
	}
	// applyBrowserPolicy has checked the origin.
	conn, err := websocket.Accept(c.response, c.request, &websocket.AcceptOptions{Subprotocols: []string{client.CameraViewProtocol}, InsecureSkipVerify: true})
	if err != nil {
		return nil // Accept has written the response.
	}
	conn.SetReadLimit(maxViewRequestSize)
	ctx, cancel := context.WithCancel(c.ctx)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer cancel()
	defer conn.CloseNow() //nolint:errcheck // The connection may be closed already.
	requests := make(chan client.CameraView)
	reader.Go(func() {
		defer cancel()
		readViewRequests(ctx, conn, requests)
	})
	err = s.writeViewUpdates(ctx, c, conn, requests)
	s.Logger.Debug("camera view ended", "user", c.principal.Name, "source", c.source, "error", err)
	return nil
}

// readViewRequests closes conn, with the reason, at an invalid request.
func readViewRequests(ctx context.Context, conn *websocket.Conn, requests chan<- client.CameraView) {
	for {
		_, message, err := conn.Read(ctx)
		if err != nil {
			return
		}
		request, err := parseViewRequest(message)
		if err != nil {
			_ = conn.Close(websocket.StatusPolicyViolation, string(bytes.ToValidUTF8([]byte(err.Error())[:min(len(err.Error()), maxCloseReasonSize)], nil)))
			return
		}
		select {
		case requests <- request:
		case <-ctx.Done():
			return
		}
	}
}

func parseViewRequest(message []byte) (view client.CameraView, err error) {
	if err := decodeBody(message, &view); err != nil {
		return view, err
	}
	if len(view.Cameras) > client.MaxViewCameraCount {
		return view, fmt.Errorf("cameras has %d IDs, more than the limit of %d", len(view.Cameras), client.MaxViewCameraCount)
	}
	if area := view.Area; area != nil && (max(math.Abs(area.West), math.Abs(area.East)) > 180 || area.South < -90 || area.North > 90 || area.South > area.North) {
		return view, fmt.Errorf("area %v is not west, south, east and north in degrees", *area)
	}
	switch list := view.List; {
	case list == nil:
	case list.Limit < 1 || list.Limit > client.MaxViewPageSize:
		err = fmt.Errorf("list.limit %d is not from 1 to %d", list.Limit, client.MaxViewPageSize)
	case list.Offset < 0 || list.Offset > maxPageOffset:
		err = fmt.Errorf("list.offset %d is not from 0 to %d", list.Offset, maxPageOffset)
	case list.State != "" && !slices.Contains(directory.CameraStates, list.State):
		err = fmt.Errorf("list.state %.30q is not a camera state", list.State)
	case max(len(list.Words), len(list.Group)) > maxSearchTextSize:
		err = fmt.Errorf("list.words or list.group is longer than %d bytes", maxSearchTextSize)
	}
	return view, err
}

func (s *Server) writeViewUpdates(ctx context.Context, c *call, conn *websocket.Conn, requests <-chan client.CameraView) error {
	view := s.Directory.OpenView()
	defer view.Close()
	var request *client.CameraView
	var sharedCameras []client.CameraID
	heartbeat := time.NewTimer(client.ViewHeartbeatInterval)
	defer heartbeat.Stop()
	for grant, writtenAt := c.principal.Grant, (time.Time{}); ; {
		principal, err := s.refreshPrincipal(c.principal)
		if err != nil {
			return err
		}
		if !slices.Equal(principal.Groups, grant.Groups) {
			if grant = principal.Grant; request != nil {
				view.SetRequest(*request, grant)
			}
		}
		update, updated := view.BuildUpdate()
		if current := s.selectSharedCameras(principal, request); !slices.Equal(current, sharedCameras) {
			sharedCameras, update.SharedCameras = current, current
		}
		// A heartbeat that is nearly due goes with this round, so that a console gets one message per round.
		if !update.IsEmpty() || update.SharedCameras != nil || time.Since(writtenAt) > client.ViewHeartbeatInterval*3/4 {
			update.NoQuorum = s.lacksQuorum()
			if err := writeViewUpdate(ctx, conn, &update); err != nil {
				return err
			}
			writtenAt = time.Now()
			heartbeat.Reset(client.ViewHeartbeatInterval)
		}
		select {
		case next := <-requests:
			request = &next
			view.SetRequest(next, grant)
		case <-updated:
		case <-heartbeat.C:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func writeViewUpdate(ctx context.Context, conn *websocket.Conn, update *directory.ViewUpdate) error {
	ctx, cancel := context.WithTimeout(ctx, viewWriteTimeout)
	defer cancel()
	text, err := update.Encode()
	if err != nil {
		return err
	}
	return conn.Write(ctx, websocket.MessageText, text)
}

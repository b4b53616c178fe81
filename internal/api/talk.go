package api

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/talk"
)

const (
	// maxTalkMessageSize exceeds the limit of a packet, so that a large one gets an explanation.
	maxTalkMessageSize = 64 << 10
	talkWriteTimeout   = 2 * time.Second
	captureOffsetSize  = 4
)

var errSpeakerLeft = errors.New("the speaker's connection has closed")

// serveTalk serves one talk on a WebSocket, as docs/talk.md specifies.
func (s *Server) serveTalk(c *call) error {
	camera, err := c.findPathCamera()
	if err != nil {
		return err
	}
	opened, err := s.Talk.OpenTalk(camera.ID)
	if err != nil {
		return err
	}
	defer opened.Close()
	// applyBrowserPolicy has checked the origin.
	conn, err := websocket.Accept(c.response, c.request, &websocket.AcceptOptions{Subprotocols: []string{client.TalkProtocol}, InsecureSkipVerify: true})
	if err != nil {
		return nil // Accept has written the response.
	}
	conn.SetReadLimit(maxTalkMessageSize)
	// The connection outlives c.ctx, so that a speaker who loses access is told why the talk ended.
	ctx, cancel := context.WithCancel(context.WithoutCancel(c.ctx))
	var reader sync.WaitGroup
	defer reader.Wait()
	defer cancel()
	defer conn.Close(websocket.StatusNormalClosure, "")
	inputs, ended := make(chan talk.Input), make(chan struct{})
	defer close(ended)
	reader.Go(func() { readSpeech(ctx, conn, inputs, ended) })
	// A client may connect to several nodes at once, so only a message starts the talk.
	select {
	case first, isOpen := <-inputs:
		if isOpen && !errors.Is(first.Err, errSpeakerLeft) {
			writeTalkStatuses(ctx, conn, func(report func(client.TalkStatus)) {
				endViewing := c.auditViewing("talk.start", camera, "talk "+opened.ID.String())
				final := opened.Transmit(c.ctx, c.principal.Name, first, inputs, report)
				endViewing()
				c.auditAccess("talk.end", camera, fmt.Sprintf("talk %s: %s", opened.ID, final.Message))
				report(final)
			})
		}
	case <-time.After(talk.InputTimeout):
	}
	return nil
}

// writeTalkStatuses writes the statuses that transmit reports, of which the last is final. A slow client gets only the latest.
func writeTalkStatuses(ctx context.Context, conn *websocket.Conn, transmit func(report func(client.TalkStatus))) {
	statuses := make(chan client.TalkStatus, 1)
	go transmit(func(status client.TalkStatus) { // The loop below waits for its last call.
		select {
		case <-statuses:
		default:
		}
		statuses <- status
	})
	for status := (client.TalkStatus{}); !status.IsFinal; {
		status = <-statuses
		writeCtx, cancel := context.WithTimeout(ctx, talkWriteTimeout)
		_ = wsjson.Write(writeCtx, conn, status) // A failure closes the connection, which readSpeech reports.
		cancel()
	}
}

// readSpeech closes inputs at the empty message that ends the speech, or after an error.
func readSpeech(ctx context.Context, conn *websocket.Conn, inputs chan<- talk.Input, ended <-chan struct{}) {
	defer close(inputs)
	for input := (talk.Input{}); input.Err == nil; {
		switch kind, message, err := conn.Read(ctx); {
		case err != nil:
			input.Err = errSpeakerLeft
		case len(message) == 0:
			return
		case kind != websocket.MessageBinary || len(message) <= captureOffsetSize:
			input.Err = fmt.Errorf("a message of %d bytes is not binary, or lacks a capture offset of %d bytes and an Opus packet", len(message), captureOffsetSize)
		default:
			input.CaptureOffset, input.Data = time.Duration(int32(binary.BigEndian.Uint32(message)))*time.Millisecond, message[captureOffsetSize:]
		}
		select {
		case inputs <- input:
		case <-ended:
			return
		}
	}
}

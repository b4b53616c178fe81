package client

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"example.com/fieldcam/client/apierror"
	"example.com/fieldcam/internal/media"
)

// TalkProtocol is the WebSocket subprotocol of a talk.
const TalkProtocol = "fieldcam.talk.v1"

const (
	// talkSilenceTimeout is three of a node's statuses. After the speech no other node can help, so finalStatusTimeout applies.
	talkSilenceTimeout = 750 * time.Millisecond
	finalStatusTimeout = 10 * time.Second
)

// TrackSpeech is what the agent has played of a talk, which ParseSpeechRecord decodes. Only a replay has it.
const TrackSpeech = media.TrackSpeech

// SpeechRecord is about 200 ms of a talk. The offsets of its Opus packets count from the frame's capture time.
type SpeechRecord = media.SpeechRecord

// ParseSpeechRecord decodes the payload of a TrackSpeech frame. The result aliases payload.
func ParseSpeechRecord(payload []byte) (SpeechRecord, error) { return media.ParseSpeechRecord(payload) }

// SpokenPacket is an Opus packet of 10 to 120 ms and at most 1,000 bytes.
type SpokenPacket struct {
	// CapturedAt is the time of the first sample. The unit plays the packet within a second of it, or not at all.
	CapturedAt time.Time
	Data       []byte
}

// Talk plays packets at a unit until that channel is closed, and returns the final status, which may come earlier. It passes each
// other status to report. If its node fails, it goes on through another, and the durations cover all parts.
func (c *Client) Talk(ctx context.Context, camera CameraID, packets <-chan SpokenPacket, report func(TalkStatus)) (TalkStatus, error) {
	var total TalkStatus
	for attemptCount := 1; ; attemptCount++ {
		stream, err := c.openStream(ctx, func(ctx context.Context, baseURL string) *viewStream {
			stream := c.dialStream(ctx, baseURL, fmt.Sprintf("%s/cameras/%d/talk", apiPrefix, camera), TalkProtocol)
			stream.isRefused = apierror.HasCode(stream.err, apierror.Forbidden) || apierror.HasCode(stream.err, apierror.NotFound)
			return stream
		})
		if err != nil {
			return total, fmt.Errorf("talk to camera %d: %w", camera, err)
		}
		earlier := total
		sent, hasEnded, err := exchangeTalk(ctx, stream, packets, func(status TalkStatus) {
			total = status
			total.SpokenMs, total.PlayedMs = earlier.SpokenMs+status.SpokenMs, earlier.PlayedMs+status.PlayedMs
			if total.Summarize(); !total.IsFinal {
				report(total)
			}
		})
		if err == nil {
			return total, nil
		}
		if total.SpokenMs = earlier.SpokenMs + sent.Milliseconds(); total.PlayedMs > earlier.PlayedMs {
			attemptCount = 1
		}
		if c.avoidAddress(stream.baseURL); hasEnded || ctx.Err() != nil || attemptCount > len(c.addresses()) {
			return total, fmt.Errorf("talk to camera %d: %s stopped answering after the unit had confirmed %v: %w",
				camera, stream.baseURL, time.Duration(total.PlayedMs)*time.Millisecond, err)
		}
	}
}

// exchangeTalk passes each status of stream to receive, up to the final one, and closes stream. hasEnded says that packets is closed.
func exchangeTalk(ctx context.Context, stream *viewStream, packets <-chan SpokenPacket, receive func(TalkStatus)) (sent time.Duration, hasEnded bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer context.AfterFunc(ctx, stream.close)()
	var writer sync.WaitGroup
	var isDraining atomic.Bool
	silence := time.AfterFunc(talkSilenceTimeout, stream.close)
	defer silence.Stop()
	writer.Go(func() {
		if sent, hasEnded = writeSpeech(ctx, stream, packets); hasEnded {
			isDraining.Store(true)
			silence.Reset(finalStatusTimeout)
		}
	})
	for status := (TalkStatus{}); err == nil && !status.IsFinal; {
		status = TalkStatus{}
		if err = wsjson.Read(ctx, stream.conn, &status); err == nil {
			receive(status)
		}
		if !isDraining.Load() {
			silence.Reset(talkSilenceTimeout)
		}
	}
	cancel()
	stream.close()
	writer.Wait()
	return sent, hasEnded, err
}

// writeSpeech leaves it to the reader of stream to report a failure.
func writeSpeech(ctx context.Context, stream *viewStream, packets <-chan SpokenPacket) (sent time.Duration, hasEnded bool) {
	for !hasEnded {
		var message []byte
		select {
		case packet, isOpen := <-packets:
			if hasEnded = !isOpen; isOpen {
				offset := max(packet.CapturedAt.Sub(stream.openedAt), -time.Hour)
				message = append(binary.BigEndian.AppendUint32(nil, uint32(min(offset, time.Hour).Milliseconds())), packet.Data...)
				sent += media.SpeechPacket{Data: packet.Data}.Duration()
			}
		case <-ctx.Done():
			return sent, false
		}
		if stream.conn.Write(ctx, websocket.MessageBinary, message) != nil {
			break
		}
	}
	return sent, hasEnded
}

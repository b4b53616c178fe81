package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/pion/opus/pkg/oggreader"
	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
	"example.com/fieldcam/internal/media"
	"example.com/fieldcam/internal/wait"
)

func init() {
	command := newClientCommand("talk CAMERA FILE", "Play speech at a unit from an Ogg Opus file, or with - from standard input",
		cobra.ExactArgs(2), runOnCamera(talkToUnit))
	command.Example = `  fieldcam talk "Unit 214" return-to-base.opus
  ffmpeg -f alsa -i default -ac 1 -c:a libopus -b:a 24k -page_duration 20000 -f ogg - | fieldcam talk "Unit 214" -`
	rootCommand.AddCommand(command)
}

func talkToUnit(in invocation, id client.CameraID) error {
	input, name := in.InOrStdin(), "standard input"
	if path := in.arguments[1]; path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		input, name = file, fmt.Sprintf("%q", path)
	}
	ogg, header, err := oggreader.NewWith(input)
	if err == nil && header.ChannelMap != 0 {
		err = fmt.Errorf("it has %d channels in several streams", header.Channels)
	}
	if err != nil {
		return fmt.Errorf("%s is not Ogg Opus in mono or stereo; convert it with ffmpeg -i FILE -ac 1 -c:a libopus -b:a 24k speech.opus: %w", name, err)
	}
	first, err := readOpusPacket(ogg)
	if err != nil {
		return fmt.Errorf("read speech from %s: %w", name, err)
	}
	ctx, cancel := context.WithCancel(in.ctx)
	defer cancel()
	packets, readErrors := make(chan client.SpokenPacket), make(chan error, 1)
	go func() { // It may block in a read until the process exits.
		defer close(packets)
		if err := pacePackets(ctx, ogg, first, packets); !errors.Is(err, io.EOF) {
			readErrors <- fmt.Errorf("read speech from %s: %w", name, err)
		}
	}()
	var state client.TalkState
	final, err := in.client.Talk(ctx, id, packets, func(status client.TalkStatus) {
		if status.State != state && status.State != client.TalkConnecting {
			in.PrintErrln(status.Message + ".")
		}
		state = status.State
	})
	if err != nil {
		return err
	}
	if len(readErrors) > 0 {
		err = <-readErrors
	}
	if !final.IsComplete && !clientFlags.json {
		return errors.Join(errors.New(final.Message), err)
	} else if !final.IsComplete {
		err = errors.Join(errors.New(final.Message), err)
	}
	return errors.Join(in.printResult(final, func(table textTable) { table.addRow(final.Message + ".") }), err)
}

// readOpusPacket returns the next packet of sound.
func readOpusPacket(ogg *oggreader.OggReader) (media.SpeechPacket, error) {
	for {
		data, _, err := ogg.ParseNextPacket()
		if packet := (media.SpeechPacket{Data: data}); err != nil {
			return packet, err
		} else if !bytes.HasPrefix(data, []byte("OpusTags")) && !bytes.HasPrefix(data, []byte("OpusHead")) {
			return packet, packet.Validate()
		}
	}
}

// pacePackets sends packets in real time from first on. It dates each by its position, so input that is delayed arrives as late.
func pacePackets(ctx context.Context, ogg *oggreader.OggReader, first media.SpeechPacket, packets chan<- client.SpokenPacket) (err error) {
	for packet, capturedAt := first, time.Now(); err == nil; packet, err = readOpusPacket(ogg) {
		if err := wait.Sleep(ctx, time.Until(capturedAt)); err != nil {
			return err
		}
		select {
		case packets <- client.SpokenPacket{CapturedAt: capturedAt, Data: packet.Data}:
			capturedAt = capturedAt.Add(packet.Duration())
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

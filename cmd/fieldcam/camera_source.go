package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
)

// addSourceFlags adds the flags that describe a gateway camera.
func addSourceFlags(command *cobra.Command, source *client.SourceUpdate) {
	flags := command.Flags()
	flags.StringVar(&source.URL, "pull", "", "rtsp or rtsps `URL` that a gateway pulls, or - to read it from standard input")
	flags.StringVar(&source.SourceDelay, "source-delay", "", "longest `duration` from the capture of a picture to the gateway, or unknown")
	flags.Func("position", "`LATITUDE,LONGITUDE[,HEADING]` of a fixed camera in degrees, or none", func(text string) (err error) {
		if source.RemovePosition = text == "none"; !source.RemovePosition {
			source.Position, err = parsePosition(text)
		}
		return err
	})
}

func parsePosition(text string) (*client.Position, error) {
	var position client.Position
	fields, parts := []*float64{&position.Latitude, &position.Longitude, &position.Heading}, strings.Split(text, ",")
	isValid := len(parts) == 2 || len(parts) == 3
	for index := 0; isValid && index < len(parts); index++ {
		value, err := strconv.ParseFloat(strings.TrimSpace(parts[index]), 64)
		*fields[index], isValid = value, err == nil && value >= -360 && value <= 360
	}
	if !isValid {
		return nil, errors.New("expected two or three numbers, such as 39.7392,-104.9903")
	}
	return &position, nil
}

// readPullURL keeps a password out of the process list and the shell's history.
func (in invocation) readPullURL(source *client.SourceUpdate) error {
	if in.Flags().Changed("pull") && source.URL == "" {
		return errors.New("--pull needs a URL")
	}
	if source.URL != "-" {
		return nil
	}
	line, err := bufio.NewReader(in.InOrStdin()).ReadString('\n')
	if source.URL = strings.TrimSpace(line); source.URL == "" {
		return errors.Join(errors.New("standard input has no URL"), err)
	}
	return nil
}

func addGatewayCameras(in invocation, group, externalID string, source client.SourceUpdate) error {
	if err := in.readPullURL(&source); err != nil {
		return err
	}
	if len(in.arguments) > 1 && (source.URL != "" || source.Position != nil) {
		return errors.New("--pull and --position describe one camera; give one name")
	}
	var keys []client.CameraKey
	for _, name := range in.arguments {
		key, err := in.client.AddGatewayCamera(in.ctx, client.NewGatewayCamera{
			NewCamera: client.NewCamera{Name: name, Group: group, ExternalID: externalID}, URL: source.URL, Position: source.Position, SourceDelay: source.SourceDelay,
		})
		if err != nil {
			return errors.Join(printStreamKeys(in, keys), err)
		}
		keys = append(keys, key)
	}
	return printStreamKeys(in, keys)
}

func printPushURLs(in invocation, key client.CameraKey) error {
	if key.PushURLs == nil {
		in.PrintErrf("A gateway pulls %s (id:%d, group %s). \"fieldcam camera show\" gives its state.\n", key.Name, key.ID, key.Group)
		return nil
	}
	in.PrintErrf("Push URLs of %s (id:%d, group %s). They are not shown again.\n", key.Name, key.ID, key.Group)
	_, err := io.WriteString(in.OutOrStdout(), joinPushURLs(key.PushURLs, "\n")+"\n")
	return err
}

func joinPushURLs(urls *client.PushURLs, separator string) string {
	if urls == nil {
		return ""
	}
	return strings.Join(strings.Fields(fmt.Sprintln(urls.RTMPS, urls.SRT, urls.WHIP, urls.RTMP)), separator)
}

func newCameraSetSourceCommand() *cobra.Command {
	var source client.SourceUpdate
	const summary = "Change the URL, the position or the source delay of a gateway camera"
	command := newClientCommand("set-source CAMERA", summary, cobra.ExactArgs(1), runOnCamera(func(in invocation, id client.CameraID) error {
		if err := in.readPullURL(&source); err != nil {
			return err
		}
		camera, err := in.client.UpdateSource(in.ctx, id, source)
		if err != nil {
			return err
		}
		return in.printResult(camera, func(table textTable) { addCameraRows(table, camera) })
	}))
	addSourceFlags(command, &source)
	command.MarkFlagsOneRequired("pull", "position", "source-delay")
	return command
}

func addSourceRows(table textTable, camera client.CameraDetail) {
	if source := camera.Gateway; source != nil {
		table.addRow("Source:", strings.TrimSpace(source.Kind+" "+camera.PullAddress))
		table.addRow("Gateway:", source.Holder)
		table.addRow("Source delay:", source.SourceDelay)
	}
}

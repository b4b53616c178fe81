package main

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
)

var footageStateLabels = map[client.FootageRequestState]string{
	client.FootageWaitingForCamera: "waiting for the camera to connect",
	client.FootageUploading:        "uploading",
	client.FootageUnprioritized:    "uploading with the rest of the backlog, because the agent is too old for requests",
	client.FootageBlocked:          "blocked: the rest is withheld, refused or unreadable",
	client.FootageComplete:         "complete",
}

func init() {
	rootCommand.AddCommand(newCommandGroup("footage", "Fetch footage that is still on a camera before the rest of its backlog",
		newFootageRequestCommand(),
		newClientCommand("list [CAMERA...]", "Show the progress of open and recent requests", cobra.ArbitraryArgs, runOnCameras(listFootageRequests)),
		newClientCommand("cancel CAMERA REQUEST_ID", "Cancel a request; what has been uploaded stays", cobra.ExactArgs(2), runOnCamera(cancelFootageRequest)),
	))
}

func newFootageRequestCommand() *cobra.Command {
	var period client.TimeRange
	var waits bool
	command := newClientCommand("request CAMERA...", "Have cameras upload a period first", cobra.MinimumNArgs(1),
		runOnCameras(func(in invocation, ids []client.CameraID) error {
			requests, err := requestFootage(in, ids, period, waits)
			if err != nil {
				return err
			}
			if waits {
				defer warnOfMissingVideo(in, ids, period)
			}
			return printFootageRequests(in, requests)
		}))
	command.Example = `  fieldcam footage request "Unit 214" --start 14:05 --end 14:06 --wait`
	command.Flags().BoolVar(&waits, "wait", false, "return once the cameras have uploaded the period; an interrupt leaves the requests open")
	return addPeriodFlags(command, &period)
}

// requestFootage makes all requests before it waits for any, so that the cameras upload at the same time.
func requestFootage(in invocation, ids []client.CameraID, period client.TimeRange, waits bool) (requests []client.FootageRequest, err error) {
	requests = make([]client.FootageRequest, len(ids))
	for index, id := range ids {
		if requests[index], err = in.client.RequestFootage(in.ctx, id, period); err != nil {
			return nil, fmt.Errorf("request footage of %q: %w", in.arguments[index], err)
		}
	}
	var printedLine string
	printedAt := time.Now()
	printProgress := func(request client.FootageRequest) {
		if line := request.CameraName + ": " + formatProgress(request); line != printedLine && time.Since(printedAt) >= loggedProgressInterval {
			printedLine, printedAt = line, time.Now()
			in.PrintErrln(line)
		}
	}
	for index := 0; waits && err == nil && index < len(requests); index++ {
		requests[index], err = in.client.WaitForFootage(in.ctx, requests[index], printProgress)
	}
	return requests, err
}

func formatProgress(request client.FootageRequest) string {
	text := footageStateLabels[request.State]
	if request.RemainingBytes != nil {
		text += fmt.Sprintf(", %s of %s left", formatByteCount(*request.RemainingBytes), formatByteCount(request.TotalBytes))
	}
	if request.RemainingSeconds != nil {
		text += fmt.Sprint(", about ", time.Duration(*request.RemainingSeconds)*time.Second)
	}
	return text
}

func listFootageRequests(in invocation, ids []client.CameraID) error {
	requests, err := in.client.ListFootageRequests(in.ctx, ids...)
	if err != nil {
		return err
	}
	return printFootageRequests(in, requests)
}

func printFootageRequests(in invocation, requests []client.FootageRequest) error {
	return in.printResult(requests, func(table textTable) {
		table.addRow("ID", "CAMERA", "START", "END", "ORIGIN", "REQUESTED BY", "PROGRESS")
		for _, request := range requests {
			table.addRow(request.ID, request.CameraName, formatTimestamp(request.Start), formatTimestamp(request.End), request.Origin,
				request.RequestedBy, formatProgress(request))
		}
	})
}

func cancelFootageRequest(in invocation, camera client.CameraID) error {
	id, err := strconv.ParseUint(in.arguments[1], 10, 32)
	if err != nil {
		return fmt.Errorf("request ID %q is not a number from `fieldcam footage list`", in.arguments[1])
	}
	return in.printConfirmation(in.client.CancelFootageRequest(in.ctx, camera, uint32(id)), "Canceled request %d.", id)
}

package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/fieldcam/client"
)

func init() {
	rootCommand.AddCommand(newCommandGroup("position", "Show and search camera positions; --json prints GeoJSON",
		newClientCommand("list", "List each camera's latest position", cobra.NoArgs, func(in invocation) error {
			return in.printPositions(in.client.ListPositions(in.ctx))
		}),
		newPositionTrackCommand(), newPositionSearchCommand(),
	))
}

func newPositionTrackCommand() *cobra.Command {
	var period client.TimeRange
	const summary = "List a camera's recorded positions"
	return addPeriodFlags(newClientCommand("track CAMERA", summary, cobra.ExactArgs(1), runOnCamera(func(in invocation, id client.CameraID) error {
		return in.printPositions(in.client.ListCameraPositions(in.ctx, id, period))
	})), &period)
}

func newPositionSearchCommand() *cobra.Command {
	var (
		period              client.TimeRange
		latitude, longitude float64
		radiusMeters        = 500.0
	)
	const summary = "Find the cameras that were near a point during a period"
	command := newClientCommand("search", summary, cobra.NoArgs, func(in invocation) error {
		return in.printPositions(in.client.FindCamerasNear(in.ctx, latitude, longitude, radiusMeters, period))
	})
	command.Flags().Float64Var(&latitude, "latitude", 0, "latitude in `degrees` north")
	command.Flags().Float64Var(&longitude, "longitude", 0, "longitude in `degrees` east")
	command.Flags().Func("radius", "`distance` from the point, such as 300m, 500ft or 0.5mi (default 500m)", func(text string) (err error) {
		radiusMeters, err = parseDistance(text)
		return err
	})
	cobra.CheckErr(command.MarkFlagRequired("latitude"))
	cobra.CheckErr(command.MarkFlagRequired("longitude"))
	return addPeriodFlags(command, &period)
}

func (in invocation) printPositions(positions client.FeatureCollection, err error) error {
	if err != nil {
		return err
	}
	defer in.warnOfIncompletePositions(positions.Incomplete)
	return in.printResult(positions, func(table textTable) {
		table.addRow("NAME", "GROUP", "TIME", "LATITUDE", "LONGITUDE", "SPEED M/S", "HEADING", "NOTES")
		for _, feature := range positions.Features {
			addPositionRow(table, feature)
		}
	})
}

func addPositionRow(table textTable, feature client.Feature) {
	properties, coordinates := feature.Properties, feature.Geometry.Coordinates
	times := formatTimestamp(properties.Time)
	if properties.FirstTime != 0 {
		times = formatTimestamp(properties.FirstTime) + " to " + times
	}
	speed, heading, note := fmt.Sprint(properties.Speed), fmt.Sprint(properties.Heading), ""
	if properties.LastKnown {
		speed, heading, note = "", "", fmt.Sprintf("last known, %v ago", time.Duration(properties.AgeSeconds)*time.Second)
	} else if distance := properties.ClosestDistanceMeters; distance != nil {
		note = fmt.Sprintf("closest: %.0f m at %s", *distance, formatTimestamp(properties.ClosestTime))
	}
	table.addRow(properties.Name, properties.Group, times, fmt.Sprintf("%.6f", coordinates[1]), fmt.Sprintf("%.6f", coordinates[0]),
		speed, heading, note)
}

func (in invocation) warnOfIncompletePositions(cameras []client.IncompleteCamera) {
	const maxNameCount = 20
	labels := map[string]string{
		"not_uploaded": "still uploading", "no_contact": "out of contact", "expired": "with expired positions",
		"lost": "with lost positions", "unavailable": "stored in an archive or on nodes that do not answer",
	}
	namesByReason := map[string][]string{}
	for _, camera := range cameras {
		namesByReason[camera.Reason] = append(namesByReason[camera.Reason], camera.Name)
	}
	for _, reason := range slices.Sorted(maps.Keys(namesByReason)) {
		names := namesByReason[reason]
		if len(names) > maxNameCount {
			names = append(names[:maxNameCount], fmt.Sprintf("and %d more, which --json lists", len(names)-maxNameCount))
		}
		in.PrintErrf("The result may be incomplete. Cameras %s: %s.\n", cmp.Or(labels[reason], reason),
			strings.Map(replaceControlCharacter, strings.Join(names, ", ")))
	}
}

package main

import (
	"fmt"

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
	return in.printResult(positions, func(table textTable) {
		table.addRow("NAME", "GROUP", "TIME", "LATITUDE", "LONGITUDE", "SPEED M/S", "HEADING")
		for _, feature := range positions.Features {
			properties, coordinates := feature.Properties, feature.Geometry.Coordinates
			times := formatTimestamp(properties.Time)
			if properties.FirstTime != 0 {
				times = formatTimestamp(properties.FirstTime) + " to " + times
			}
			table.addRow(properties.Name, properties.Group, times, fmt.Sprintf("%.6f", coordinates[1]), fmt.Sprintf("%.6f",
				coordinates[0]), properties.Speed, properties.Heading)
		}
	})
}
